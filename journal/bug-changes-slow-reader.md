# A slow reader of changes had no position to resume from

Found by a model testing known bugs. With 10,000 subscriptions that changed 20 times a second, a reader at 500 KB a second got one `progress` and no more.

**Causes.** The first showed, and the others were found by reading.

1. `progress` needs all groups at one aim, and the matchers forgot the aim after 2.5 s of a round of 13 s.
2. A round was cut short after 2 s of pages read from files, which a slow reader's old aim brings about.
3. At a new aim the groups that were furthest on went first, so with short-lived aims the others might never have a turn.

**Fix.** [all-changes.md](all-changes.md) held that bounded memory allows no cure. But to undo back to one position takes only the matches that were in the results then, and have left: at most the results themselves.

1. Gateways tell matchers their aims, and a copy keeps those entries of the steps that it forgets. They may take half of the histories' room, and the oldest aim goes first.
2. A round that waits for its reader is not cut short.
3. The groups that are furthest behind go first, except after a round that was cut short.
4. The `id:` of a `change` is the position that all groups have passed, at whatever aims. It is safe to resume from, and needs no memory in a matcher.

**Still open.** If the matches that leave during a round outgrow a 128th of a matcher's heap, or their posts are no longer stored, the aim is lost. The reader then has the `id:` but no `progress`. The Java client
resumed only from the latter, and so began again each time; it now takes the `id:`, and hands it to `onResumable` (`ChangesTest.itResumesFromTheLastEventsIdAndNotFromAChangesPosition`). Sending that position as `progress` would be false: it lies below changes already sent, and a match that was in a result there may have left unseen.
A full cure must keep a second set of results, with their posts, for each slow reader.

**Tests.** `ChangeStreamTest.aReaderWhoseRoundsOutlastTheHistoryGetsProgress` and `aReaderWhoseRoundsNeverEndGetsEveryGroupAndAPositionToResumeFrom`, and `SearchTest.anAimThatIsHeldOutlastsTheStepsAfterIt`.
`aSlowReaderGetsProgressHoweverManyResultsChange` shows what is open. The first case now gets `progress` after each 10,000 changes.

**Cost.** The link `nearwatch-changes` is version 2. Each aim that outlasts the history costs a pass over a matcher's insertions, for at most 64 aims, and the recent history may shrink to half. Not measured.
