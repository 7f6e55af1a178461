# A gateway that reached no log node could not read a group that had since been split

**Found by** the simulation.

**How it showed.** Reads with `min_position` need no log node, yet they got 503 for the new groups.

**Cause.** Only log nodes gave out the plan.

**Fix.** A matcher relays the plan's link to a log node, unread. A gateway uses that for every other try, and only while no log node answers it. Having matchers give out their own plans was
simpler, but would have gone round the follower's checks for leaps, forks and other clusters.

**Test.** `MissingHoldersTest.aGatewayCutFromTheLogReadsAtAPositionAfterASplit`.

**Cost.** While the whole log is down, gateways also dial matchers, a few times a second.
