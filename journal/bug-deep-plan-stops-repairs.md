# A split that the log rejected took all repairs with it

**Found by** a model testing matching and routing, with subscriptions that arrived in order of latitude.

**How it showed.** Once the plan was 200 splits deep, a dead matcher's copies were never replaced, and the planner logged nothing.

**Cause.** The log takes a change whole or not at all. The planner never checked the depth, and put the same split into every round, beside the repairs.

**Fix.** `Screening` applies each round's steps to the plan before they are proposed. It leaves out those that the log would reject, and logs why. A split that was left out
is not asked for again for 30 s. A check of the depth in `Splitting` would have been shorter, but the annex and the closing of lanes make splits too, and any other rejected
step would have done the same harm.

**Test.** `DeepPlanTest.repairsAndOtherSplitsGoOn`.

**Cost.** One more application of the plan in each round that has steps, and one for each step in a round with a rejection. Not timed.

## The deepest group was never split again

It grew until subscribes were refused for room. At the default group size that takes some 6 million subscriptions sorted along one line.

**Fix.** A group that is too deep for the cut that its holder offers is halved by hash, with a split of the kind `Overflow`, which the limit of 200 does not count. Halves by hash grow alike, so 50 more levels are never used up.

Raising the limit would only have moved it. It would also have made a log node accept, in its replay after an upgrade, a change that it had rejected before. Rotating the tree cures only runs of cuts along one axis.

**Test.** `DeepPlanTest.itIsSplit`.

**Cost.** Each such half is sent all the posts of its area.
