# Results stopped when the last undrained router died, though a drained one was up

**Found by** a model testing the operator's tools, with one death during a rolling restart.

**Cause.** Matchers turned to draining routers only if the plan had no other, and a dead router stays in the plan.

**Fix.** When no undrained router has been heard for a second, a matcher uses them all, and it lets the drained ones go when another is heard again. It goes by its own links, not by the roster,
so a router that it alone cannot reach counts too.

**Test.** `PoolTest.aDrainedRouterServesWhileTheOnlyOtherIsDown`.

**Cost.** Results wait for that second, and for the drained router to take in the summaries. While the feed stands still, drained routers are sent summaries for nothing.
