# A put or withdrawal with no key, sent twice

**Problem.** nginx resends a `PUT` or `DELETE` after a timeout. The second try gets its receipt, a later write is confirmed, and then the first try lands and undoes it. A stall of 2.8 s was enough. A [date](undated-tries.md) does not help, since the try is young.

| option | |
|---|---|
| Refuse every such write | Sound, and ten lines. But the README's first `curl` would need a key and a date |
| Use the content as the retry key | A price that is set back would be dropped as a duplicate, silently |
| Refuse if an equal one came before, and it would change something | A listing could not be put again after its lifetime ended |
| **The same, only if another write to the id came since** | Chosen |
| Also let it pass if its date is later than the equal one | Sound if callers date honestly, but one that dates anew on each 428 would lose the guard |

**How.** The log has no table of ids, only a row for each record. So a keyless edit leaves two notes: one is found by its content, and one by its id. Both are left even if it changes nothing, since a withdrawal that found nothing can still come late.
An edit with a key leaves a note only if the id's last was a keyless one's. Its cost is one more search of the rows, which was not timed. A `POST` is found by its own row. A sweep is no write.

**A refusal leaves a note too.** Otherwise the equal write could leave the window between the refusal of the second try and the arrival of the first. That note also marks the content as overtaken, or a third try would find no write since.

**Formats.** The edit gains the content's hash at level 3. Older entries have none, and give the same ticks, so the rules keep their version. There is no new verdict: an edit that asked for a change and made none was withheld.

**What stays.** A caller's own retry after a 503 still needs a key, and a write that is given up needs a fence.

**Tests.** `EditorTest.aKeylessRepeatUndoesNoLaterWriteOfAnyKind` and `aKeylessPutBringsBackAnExpiredPostUnlessThatWasWithdrawnToo`.
