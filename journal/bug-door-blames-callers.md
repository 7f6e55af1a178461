# The door blamed callers for a slow log, and held a surge to a slow moment's fills

**Found by** a run of `market` at full size.

**How it showed.** With a sixth too much for the log, writes waited up to 170 s, and were told that they had exceeded their share. Just after a mass wake, a surge's subscribes waited 38 s and got 429, on idle machines.
A second run at full size did not repeat the surge's wait, and neither run could say what had held it.

**Causes.** A write was its caller's debt from the moment that it left the door, so a slow log used up a budget that was meant for the matchers. The window on fills went by the longest wait of any result, and stayed for as long as it held anybody. So after one slow moment it grew by only a third every 1.5 s.

**Fix, options and cost.** See [the door's design](door-by-reports.md).

**Tests.** `LogSharesTest`. In `SurgeSharesTest`: `aSurgeIsNotHeldToTheFillsOfASlowMoment`, `newcomersBeyondTheStoreGetAllItsFillsThoughAnOldResultIsStuck` and `aSurgeIsNotHeldForPostsThatAreLateOnIdleMatchers`. `BurstSharesTest` now has a token at 1.2 times the capacity.
