# With over half of the hosts down, no post seemed overdue

**Found by** a tester of [the fixes for expired spares](bug-expired-posts-after-outage.md).

**How it showed.** Four of seven hosts had the store, which was down while posts expired and the matchers restarted. When it returned, streams gained up to 26 posts over 8 s after their expiry.

**Cause.** Two hosts are enough for the time to count as known, but a lower bound needs half of them. `TimeOfDay.presumedMillis` took the missing bound for a time long ago.

**Fix.** Without a bound it goes by the node's clock, as it did before any host was heard.

**Test.** `ExpiredPostsTest.aNodeThatHearsTooFewHostsForABoundStillPresumesTheTime`, which fails without the fix. The tester's case holds on real processes.

**Cost.** Such results, and fills that name such posts, wait until enough hosts are up for a sweep.
