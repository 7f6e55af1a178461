# After a matcher's restart, a match that had entered in time was held back

**Found by** a tester of [the fix for expired spares](bug-expired-posts-after-outage.md), which caused it.

**How it showed.** A spare moved up well before its expiry. The store stopped, the time passed, and the matchers restarted. In 20 s a new watch got one of two results, and resumed changes got nothing.

**Cause.** A matcher dated a position by when its own process passed it, so a load or a replay made every entry recent.

| Option | Why it lost |
|---|---|
| Hold nothing that entered before the start | A restart in the midst of a backlog would let expired spares through |
| Save the dates with the checkpoint | A new format, which a fetched copy needs too |
| **Ask the log for the time of that tick** | Chosen, and the only one built |

**Fix.** The matcher's own date only makes a suspect. It then reads that tick's outline, or the oldest that the log has. The log keeps all that a store node lacks, so the oldest is from before the outage. One answer also clears all earlier positions.

**Tests.** `ExpiredPostsTest.aRestartHoldsBackNoMatchThatMovedUpInTime`, which was a known bug, and `norDoesItIfTheLogHasTrimmedThatMove`. `aPostThatIsNeverSweptHoldsBackOnlyItsOwnResults` restarts the matchers, to show that a late spare stays held.

**Cost.** One short link to a log node at a time, only for suspects. Such a result waits for a retry, 250 ms on a watch and 500 ms on the changes.

**Still open** for [renewed posts](bug-expired-posts-after-outage.md#lifetimes).
