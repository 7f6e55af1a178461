# Waits that overlap stopped `progress`, and shut out new streams

**Found by** a run at full size, in which a stream got no `progress` for 190 s. Two simulated tests then showed the parts, and a tester showed one with 800 expiries a second.

## Fixed

**New streams got no fetch.** A matcher answered the watches that had been served before any new one, and a backlog of those need never end. The two kinds now alternate.
A failover can take twice as long while a crowd of new streams arrives. The test is `RemovalsTest.aBacklogOfFetchesDoesNotShutOutNewStreams`.

**Waits for bodies put `progress` off for ever.** A stream stood at a cut for 200 ms, and gave up on a body that took longer. By the time that came, another was awaited. It now stands for as long as `progress` is overdue,
up to the 1.3 s that a stopped group may cost. The other results wait as long. Fetches that all take longer than that still starve it. The test is `briefWaitsThatOverlapDoNotPutProgressOffForEver`.

Both tests were known bugs.

## Results that are short

These have since been fixed by the last option below: see [a-store-with-a-past.md](a-store-with-a-past.md). This is how the problem stood.

A result that is short at a position is never known as of it. So while one or another is always short, no position has a true `progress`. A watch then gets none. Nor does `/v1/changes`, except that it passes
over a steady flow of newcomers with `existing`, as its manual says. The gateway is not healthy while `progress` is late. These were worked through on paper, and none was built.

| option | why not |
|---|---|
| Hold the stream at a cut until the fills come | A fill gives the result as of itself, where the next result is short |
| Date a filled result back to the cut, if nothing changed meanwhile | That needs every remove of a nearer post during the wait. Until the widen, those beyond the reach are not routed, and the engine sifts out removes of posts that nobody holds |
| Let `progress` wait for every newcomer | It is true, and never comes at the customer's rate of subscribes |
| A `progress` for the oldest wait | It goes back behind the events before it, and a later result is not exact there |
| A new event, "exact as of P or later" | It is true and never starves, but brings no `progress`. A reader that takes every other event for a change would break. A field on the results that do come would not |
| A store that answers as of a recent position | This would fix all three. Shards would keep the positions of recent removes, and a fill would say since when it holds. It changes the fill's format |

The tests are `briefWaitsForFillsThatOverlapDoNotPutProgressOffForEver` in delivery's `RemovalsTest`, and `briefWaitsThatOverlapDoNotPutProgressOffForEver` and `progressPassesNoNewcomerHoweverManyCome` in that of the changes.

## Open: a very slow reader of changes

A `progress` needs the matches that have left since its position, with their posts. Spilling the matchers' history to disk only moves the limit, since those posts are compacted away, and must be once they are erased.
Spooling a round at the gateway would put posts on a disk that erasure does not reach. Neither was built.
