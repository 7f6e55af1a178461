# One full matcher stopped all subscribes

**Found by** a model reading the code.

**How it showed.** While one matcher's heap or disk was full, every subscribe in the cluster got 429, until the planner had moved groups away.

**Cause.** Only the log can tell a subscribe's group, so a gateway held every subscribe to the tightest matcher's limit.

**Fix.** The log already rejects subscribes that fall into groups which a request names, for the sake of lost groups. A gateway now names the groups of each matcher whose share a batch could pass,
and the next 256 group numbers, since the log may have split them a moment ago. It charges the whole batch to every matcher as before, so no matcher gets more than it did.

A first design closed only matchers that were quite full, to keep refusals whole. But a nearly full one would then have slowed all subscribes to its last bytes a second, and taken hours to fill.

**Tests.** `MissingHoldersTest.aFullMatcherStopsNoSubscribeToAGroupOfOthers`, and two in `RoomGateTest`. `FullMatchersIT` now counts the lines that are stored after a refused one.

**Cost.** A batch of subscribes can be refused in part, and a refused subscribe without a key costs a log entry. While some group is also lost, all subscribes are refused as before: the log has one verdict for both.
