# Subscribes with the planner paused ended both holders

**Found by** a model testing matching and routing.

**How it showed.** With the planner paused, 550,000 subscribes went into one group. Its next checkpoint, or its split, ended both matchers of 512 MiB.

**Cause.** A flat 68 MiB was set aside for checkpoints, splits and fetches, which take about three times the group. Only the planner kept groups small.
On a large heap, a group could also pass the 2 GiB that a snapshot holds.

**Fix.** Each matcher says how far its largest copy may still grow, and gateways refuse subscribes past that, naming the planner. No group may pass 1 GiB. The
same load is now refused at 216,000.

**Tests.** `HeapSharesTest`, `RoomGateTest.aGroupThatIsTooLargeToSplitStopsSubscribes`.

**Cost.** A matcher whose largest copy is over 23 MiB has less room, by three times the excess. The refusal is for all subscribes, not only that group's.

**Left.** The factor of three is from reading the code. A group that an earlier release let grow too large still needs more heap until it has been split.
