# One slow clock let expired posts into streams

**Found by** a tester of [the fixes for expired spares](bug-expired-posts-after-outage.md).

**How it showed.** One matcher's clock was 60 s slow. After an outage of the store, watches and the changes gained 21 and 23 posts over 8 s after their expiry.

**Cause.** A matcher fetches the hosts' time only once its own clock suspects a post, and then went by the earlier of the two. A store node did the same when it looked for overdue posts in a fill.

**Fix.** A matcher suspects by the later of its own clock and the newest tick's time, which is that of most hosts. To follow the roster all the time would cost every matcher a large answer twice a second.
Once the hosts are heard, both roles go by their clock as most hosts correct it. A removal still needs the store node's own clock.

**Tests.** In `ExpiredPostsTest`: `aMatchersSlowClockLetsNoExpiredSpareInAndHoldsNoRenewedOne` and `norDoesAStoreNodeWithASlowClockNameAnExpiredPost`.

**Cost.** If a shard's only live copy has a slow clock, it sweeps late, as before, and fills that name those posts now wait for that.
