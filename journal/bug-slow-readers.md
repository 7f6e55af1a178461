# Slow readers of large results killed the gateway

**Found by** a model testing the gateway and its streams.

**How it showed.** 3,000 streams of 330 KB results, each read at 100 KB/s, ended a gateway of 256 MiB within 4 s, out of direct memory.

**Cause.** Past the budget, each stream with nothing unsent could still add one whole event. So the bound was connections times the largest event.

**Fix.** Every answer and event goes through its connection's `Outlet`. Past the budget, a write of over 8 KiB must be taken by the socket at once, or the connection is closed, and a
result of over 64 KiB closes it unrendered. Windows shrink, and stuck connections are closed, from half of the budget, so that the stuck go before the innocent. Stuck now means that no
byte has left, not that no whole write has, or a steady slow reader would never get a result. The close passes over TLS, which would keep the buffers while it waited to say goodbye.
See [closing rather than waiting](unread-budget.md).

**Test.** `UnreadTest.aCrowdOfStreamsWithLargeResultsIsClosedPastTheBudget`.

**Cost.** While the budget is spent, a stream with a large result is closed even if its reader is fast. Each loop looks at its waiting connections four times a second. Not timed.
