# A split that the log rejected took all repairs with it

**Found by** a model testing matching and routing, with subscriptions that arrived in order of latitude.

**How it showed.** Once the plan was 200 splits deep, a dead matcher's copies were never replaced, and the planner logged nothing.

**Cause.** The log takes a change whole or not at all. The planner never checked the depth, and put the same split into every round, beside the repairs.

**Fix.** `Screening` applies each round's steps to the plan before they are proposed. It leaves out those that the log would reject, and logs why. A split that was left out
is not asked for again for 30 s. A check of the depth in `Splitting` would have been shorter, but the annex and the closing of lanes make splits too, and any other rejected
step would have done the same harm.

**Test.** `DeepPlanTest.repairsAndOtherSplitsGoOn`.

**Cost.** One more application of the plan in each round that has steps, and one for each step in a round with a rejection. Not timed.

**Left open.** The deepest group is not split again, so it grows until subscribes are refused for room (`DeepPlanTest.itIsSplit`, a known bug). Rotating the tree would cure it, as a
run of cuts along one axis can be rebalanced without moving any subscription. That is a new kind of step in the log's rules, and merges and the annex rest on the tree's shape. It
was not tried. At the default group size it takes some 6 million subscriptions sorted along one line.
