# A group whose replay did not fit stayed down, though the store had it

**Found by** the simulation, as what was left of [an earlier bug](bug-replay-outgrows-heap.md).

**How it showed.** On real processes, the planner and one matcher were down while 120,000 subscriptions came and went. The other matcher lost its disk, and both started with heaps of 160 MiB.
Two groups had no results when the run ended, 84 s later. The matcher had unloaded 490 copies by then.

**Cause.** The planner rebuilds only a group of which no matcher has any state. A copy that waited for heap counted as state. And a holder was trusted to make a group from the feed if the log had all of it, however often that overflowed.

**Fix.** A group is outgrown on a matcher once its copy has waited for heap for 30 s, or has gone on overflowing for that long. With a store, the matcher no longer names it as coming, and counts it in the new signal `copies_outgrown`. One that keeps overflowing is then tried only every 30 s.
The planner does not wait for the replays of such a matcher. The store has only the subscriptions that are left, so the rebuild fits. A wrong guess costs only time. Three such runs then had their results after 44, 46 and 77 s. In the first, both matchers had lost their disks.

**Wrong guesses.**

- That it was enough not to trust the outgrown holder. The other holder waits for that one's copy, and never begins a replay of its own.
- That a copy which is live has come through. With that rule, one group that was made from the feed thousands of times was never outgrown. It seems to count as live for a moment in some tries.
- That such tries could go on, once they were not named as coming. The simulation passed, but on real processes a group that overflowed six times a second was not rebuilt in 84 s. Hence the rests.

**Tests.** The first two of `OutgrownReplayTest`, which failed without the fix. None fails without the rests. The third shows that a live copy elsewhere prevents the rebuild.

**Cost.** A group that is too large even now is rebuilt again and again while the heap stays full. It had no results before either. Not timed.

## Left: without a store

Only the replay can then give the group (`FullHeapTest.aCopyThatWasOnceTooLargeToReplayComesBackWithNoPeer`). Nothing is lost, `status` says why it waits, and more heap ends it. Two ways were worked through, and neither was built.

| option | why not |
|---|---|
| Read ahead, and leave out the subscriptions that end later | Until their ends, the copy lacks subscriptions that were confirmed. It and its heirs must be kept from checkpoints, backups, peers and summaries. A forced recovery that lost those ends would leave it wrong |
| Replay a part of the subscriptions at a time, apart from the copies, and merge the parts | It is sound for a group that has its own checkpoint. But a group that grows is split, so the passes would have to follow splits, merges and prunings, and check the history again |

Without a store there are no rests either, so a replay that seems to fit is tried again at once each time that it overflows.
