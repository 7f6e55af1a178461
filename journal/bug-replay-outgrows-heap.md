# A copy stayed unloaded, since its group had once been larger than the heap

**Found by** the simulation, when [unloading](room.md) was built.

**How it showed.** A matcher was down while its groups grew and shrank. Its replay was unloaded at the peak, and waited for that much heap for good, holding the log's feed.

**Cause.** An unloaded copy counted as usable, so it was never fetched, and neither were its heirs.

**Fix.** After 30 s it is fetched too. The fetched state replaces it once that is durable, and only if it is no older. A retired copy goes once its heirs are safe. Fetching at once lost: a group that is too large now would be sent again and again.

**Wrong guess.** My first test passed without the fix, since 5,000 short subscribes and their unsubscribes came in one step. Long ones take several.

**Test.** `FullHeapTest.aCopyThatWasOnceTooLargeToReplayIsFetched`.

**Left.** With no live peer [and no store](bug-outgrown-group-not-rebuilt.md), only the replay can give the group (`aCopyThatWasOnceTooLargeToReplayComesBackWithNoPeer`, a known bug). Nor is a merged group fetched while one parent waits as a half and the other for heap.

**Cost.** A group that still does not fit is fetched every 30 s while the matcher has any room.
