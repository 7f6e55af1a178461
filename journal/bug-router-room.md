# The routers' room was lost with them, and blamed on the matchers

**Found by** models testing the cluster and reading the code.

**How it showed.** With no router up, subscribes had no router's limit. A full router was reported with "add matchers". `/readyz` said yes on a gateway that still
refused all subscribes because it had heard of no room.

**Cause.** A router's figure was one more limit among the matchers', and counted only while it was up, even with half a table.

**Fix.** The routers have a limit, a price and a remedy of their own. The last word of a ready router stands while none is ready. `/readyz` waits for the first
survey, unless the nodes that would answer are down, since the gateway can then still take posts.

**Tests.** `RoomGateTest`.

**Cost.** A gateway that starts while no router is ready refuses subscribes until one is.
