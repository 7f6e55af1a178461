# Waits for fills that overlap stopped `progress`

**Found by** a run at full size, in which a stream got no `progress` for 190 s beside 960,000 queued fills, and then by a tester of load, with 800 expiries a second on one watch.

**Cause.** A result is unknown for as long as it is short. With one or another always short, no position had all results known.

**Fix.** The matcher [asks the store what they were](a-store-with-a-past.md).

**The run at full size,** scaled down, is `OverlappingWaitsTest.onAWatchBehindABacklogOfFills`: 60,000 newcomers that nobody watches wait for a slow store, while the posts of 40 watched results keep leaving.
Every event is held to the brute force. Without recalls the watch gets its results and no `progress` for all the 8 s that posts leave, as in that run. With them it was at most 1 s late. But recalls now give way to fills that are late, so that test is a known bug. The backlog is not needed for that: it only lengthens each wait, so that fewer removals make them overlap.
That run's own reports are lost, so this is the same symptom, and no proof of the same cause.

**Tests.** `OverlappingWaitsTest`, and `briefWaitsForFillsThatOverlapDoNotPutProgressOffForEver` and `briefWaitsThatOverlapDoNotPutProgressOffForEver` in the two `RemovalsTest`s, which were known bugs.
Their rigs now play a store that answers only once it has filled the result.
