# After a short stall of a busy log, no result was filled

**Found by** the run of `market` at full size, and brought down to one machine by an engineer who studied its samples.

**How it showed.** A log that carried its load stalled for 4 s. Ten seconds later all new writes were stored again, but sweeps stayed late. There were no fills for over 30 s, and half of all reads failed, which is the sleepers' share.

**Cause.** Sweeps were capped by the log's round trip. The other holders then sent the same posts, which made it longer. And every ask that named one overdue post waited for the whole backlog, so it kept a matcher's few calls full. One such post also spoilt all 32 reads of an ask.

**Fix.** One holder streams, and an answer waits only for the posts that it names, which its own copy sweeps at once. [The options and their numbers](one-sweeper.md). Sweeps and fills also [go first at the log](log-credit.md).

**The same kind elsewhere.** A post that the asked node cannot sweep, because it cannot write or has too few clocks, held its whole ask for good. After 2 s the other questions are now answered.

**Cost.** One more position for each sweep. A post leaves up to 25 ms later than it did, since sweeps are paced by the clock. A holder that takes over needs one more round trip, for its trial.
A post that expires just after a heap now waits for that heap.

**Tests.** `SweepBacklogTest`, and six cases of `LateSweepsTest`, were seen to fail without the fix. Those that kill, freeze, cut off, mute or slow the sweeper passed before too, and guard the takeover.
