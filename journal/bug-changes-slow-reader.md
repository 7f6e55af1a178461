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
5. Later, those entries were also lent half of the heap's room that subscriptions have left. They give it back within a tenth of a second when it is needed.

**Still open.** If the matches that leave during a round outgrow that too, or their posts are no longer stored, the aim is lost. The reader then has the `id:`, from which the Java client resumes, but no `progress`.
Sending that position as `progress` would be false: it lies below changes already sent, and a match that was in a result there may have left unseen.

No cure fits in a full matcher. Take a reader so slow that every result changes while it reads a hundredth of them. Whatever position it is to get as `progress`, nearly all results as of that are unsent when the feed passes it, and must be
sent after they have changed. So they must be kept beside the present ones, with their posts, or else the feed must be kept for as long as the reader likes. That halves the room for subscriptions, or lets one reader fill the log.

**Tests.** `ChangeStreamTest.aReaderWhoseRoundsOutlastTheHistoryGetsProgress` and `aReaderWhoseRoundsNeverEndGetsEveryGroupAndAPositionToResumeFrom`, and `PageSearchTest.anAimThatIsHeldOutlastsTheStepsAfterIt`.
`HistoriesTest.anAimThatOutgrowsTheRoomBorrowsSpareHeapAndGivesItBack` shows the loan, and `aSlowReaderGetsProgressHoweverManyResultsChange` what is open. The first case now gets `progress` after each 10,000 changes.

**Cost.** The link `nearwatch-changes` is version 2. Each aim that outlasts the history costs a pass over a matcher's insertions, for at most 64 aims, and the recent history may shrink to half. Not measured.

## A second attempt, which failed

Two ways to send a `progress` when an aim is lost were run against `aSlowReaderGetsProgressHoweverManyResultsChange`, whose reader checks every event.

| `progress` at | what the reader found |
|---|---|
| the position that all groups have passed | It is below a change that was already sent |
| the aim that was lost | Subscriptions lack the match that was in their result there |

Giving each change a lower position does not help, as [all-changes.md](all-changes.md) found. Letting the gateway fetch a round ahead of its reader moves the same bytes to a node that has less room and no disk.
What is left is to write the held entries to the matcher's disk, indexed by hash, and to keep their posts from compaction. That is bounded by one more copy of the results for each aim, so it is possible.
It was not built: it needs a new file, and a change to what decides that a post may be deleted, where a mistake loses data. The reader misses nothing meanwhile, and resumes from `id:`.

With a store, such a file would gain little: a removed post is dropped after a minute or two, and must be, so no round can be longer than that. [The store's past](a-store-with-a-past.md) ends there too.
