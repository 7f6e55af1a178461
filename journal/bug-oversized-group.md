# A group of half the heap ended its matchers

**Found by** a model reading the code.

**How it showed.** Release 8cd0e2e took 600,000 subscriptions into one group, with the planner paused and heaps of 2 GiB. Started on 512 MiB, both matchers ran out of heap at their first checkpoint.
A group of 400,000, a third of the heap, survived.

**Cause.** Gateways keep a group small enough to be checkpointed and split, but only by the heap and the release of the day. A checkpoint takes about twice the group beside it, and a split once more.

**Fix.** A matcher takes no snapshot that would not fit, for a checkpoint or for another matcher, and says so in `problems`. The log keeps the feed meanwhile. A split frees the parent's pages as it copies them, so it needs
little more than the group, and the pieces can then be checkpointed. A snapshot's buffer is made at its full size at once. The same cluster now serves the group, splits it and is exact.

Writing a snapshot straight to the disk would have held the loop for the whole write.

**Tests.** `FullHeapTest.aGroupThatIsTooLargeToCheckpointIsServedAndSplit`, and `DissolveTest`. Neither weighs the heap; the run above did.

**Cost.** A backup fails until the group has been split. A group that does not fit the heap's room at all waits on the disk for more heap, as before.
