# `NearwatchNodeLagging` stayed on for a matcher that had caught up

**Found by** a model reading the code against its libraries, and shown with a real Prometheus.

**Cause.** `route_lag_millis` was the age of the last tick when it was applied. After a replay on a feed that rests, nothing changed it.

**Fix.** It goes back to 0 once every route is at the newest tick and no step has been taken for a second. To report 0 whenever the routes are current would have hidden ticks that
all arrive late, and to compare positions in the rule would have failed for a matcher with no copies.

**Test.** `PoolTest.aMatcherThatHasReplayedAFeedAtRestReportsNoLag`.

**Cost.** None.
