# Copies that were served stood still behind a replay

**Found by** a tester of the system's limits. At full size three matchers' copies stood 14 million positions behind and stayed on offer, and gateways held everybody's writes for them.

**Cause.** A matcher took any copy that was 256 ticks behind its foremost for one that replays. The foremost could be a new copy, on a matcher that had been slow for some seconds. The served ones then got no tick until a pass came to them, and a pass begins at the oldest source.

**Fix.** A copy that has once caught up keeps a window of its own. Only those that have never been served replay, and gateways do not wait for those.

Routers had the same fault, which showed only when I made the test's lag longer than a window: the served copy's ticks waited behind the older ones of a source. A router now takes a copy that it has once seen at the newest tick for served, and does its ticks before any replay.
It does not know that of a copy that is made by a split while its matcher lags, nor after its own restart.

| option | verdict |
|---|---|
| Withdraw a copy that falls so far behind | Its watchers would have no copy, and writes would no longer wait for a matcher that is really too slow |
| Count as live all copies past the oldest that is served | Tried earlier. It gives a window to every replaying copy in between |

**A fault of my own.** After a restart the newest checkpoints are loaded first. They caught up at once, and the old fault had then stopped them until the pass arrived. With the fix they went on, so routers did each new tick twice.
With a simulated router that can do twice the feed's rate, the older copy had not caught up after 3,000 ticks. Now a matcher that starts serves nothing until it has loaded its checkpoints, and the same takes 690.

**Cost.** After a restart the first groups are served later by the time that loading takes. A disk that hangs in a load keeps all of that matcher's copies from being served.

**Tests.** The two of `ServedCopiesTest`. Each failed without its change.
