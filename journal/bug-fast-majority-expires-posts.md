# Fast clocks on most of the hosts that were up expired posts early

**Found by** a review of the fix that made [the median the time of day](time-by-most-hosts.md). That fix had added a condition to the promise, and loosened three checks.

**How it showed.** In the simulation, posts with 20 s to live left after 10 s, or at once. It took a majority of the hosts that were *heard*, which in an outage are few.

**Cause.** The median treats early and late alike, but only early is for good. To keep one slow clock from holding posts, it is enough to overrule one.

| A post leaves when its expiry is passed by | Early if these are fast | Kept if these are slow |
|---|---|---|
| The leader, the store node and any other host (0.4.0) | Two hosts | The leader |
| The median | Most that are heard | Half |
| Every host | All | Any one |
| **Every host that is heard but one, and half of all** | All that are heard but one, and half of all | Any two |

The leader's veto cannot come back beside that. If it alone is right, every node sees what it would see if the leader alone were slow.

**Fix.** `Clocks.bounds`. Lifetimes and a backup's date take the other end, the second fastest clock. While too few hosts are heard, the sweeper counts on by its steady clock, so an outage of the matchers stops no expiry.

**Tests.** `WrongClocksTest.aPostLivesItsTimeThoughOnlyTwoHostsAreRight` and `noPostLeavesEarlyThoughMostOfTheHostsThatAreUpAreAhead` failed before. The seeds are stricter than those of 0.4.0:

- A clock that has jumped stays wrong to the end, so the cluster must recover under it. Only the report of that clock is excused, in `Recovery` and in `HealthProbe`.
- No removal may come before the true time, unless half of all clocks have been ahead. 0.4.0 went by the leader's clock.
- Late expiry is checked after every storm, by the true time or the second slowest clock, and again once all are set right. 0.4.0 left that out after any jump.

**Cost.** Two slow clocks among any number of hosts now delay all expiry, and two fast ones lengthen the lifetimes that begin meanwhile. `problems` names them.
