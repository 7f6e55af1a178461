# A change of leader let the end of a batch overtake its beginning

**Found by** a tester of the core, who paused the log's leader under batches of 700 KB.

**How it showed.** Lines 2 to 78 of a batch got 503 with no `singly`, and lines 79 to 106 were stored. Sent again in their order, the refused lines brought back a withdrawn post, and put an older price over a newer.

**Cause.** The first request of the batch had a stale edit, which held up the lines behind it. Its answer was lost with the leader. The resend was passed over, which the writer reads as unknown, and it stopped a batch only for a stale edit.
The door and the HTTP batch looked only at the last outcome of a piece, which can be a duplicate.

A milder form: in a resent request a conflict is reported as unknown, while the log stores the lines behind it.

| option | verdict |
|---|---|
| Let the log remember each request's verdicts | It would answer every resend exactly, but needs a table in the state machine, and a new level |
| Send the passed-over lines again by themselves | Wrong for a line that was stored and forgotten, or that later lines have passed |
| Mark `singly` in the writer | It sees several callers' writes in one request, so another caller's stored write would let this one's batch go on |
| **Stop at any outcome in doubt, in all four layers, and mark `singly` where a batch is answered** | Kept |

**Fix.** The writer, the editor, the door and the HTTP batch send nothing more after any write that is in doubt. A 503 that a later stored line has passed says `singly`. Such a line was turned away for a cause of its own, and its request is spent, so it cannot be stored late.

**The clients.** The sink and the importer write through the Java client. All three clients keep a refused write to a post in its place, and give it up if a later write to that post was stored. With the answers in order, they need no change.

**Cost.** A batch that meets an election and a lost race has its whole rest refused, and not only one request of it. One more pass over the outcomes.

**Tests.** `ResendTest.noLaterRequestOfABatchOvertakesWritesThatWerePassedOver` and `BatchOrderTest`. All three failed without the fix.
