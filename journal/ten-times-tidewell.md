# Ten times Tidewell, on paper

400 million subscriptions, 600,000 posts a second, 25,000 subscribes and as many unsubscribes, and 10
million watched. Nothing here was run. The inputs are measured, on one core each unless said:

| Input | Value | From |
|---|--:|---|
| a record in the feed | 120 bytes | 3.0 MB/s to one reader at 25,000 records a second |
| a subscription in a matcher | 331 bytes | `engine-against-rivals.md` |
| a router with 600 routes | 72,000 to 126,000 posts/s | `routing-table-and-catch-up.md` |
| the log's leader | 0.8 cores at 240,000 posts/s | `log-tick-length.md` |
| a gateway | 180,000 lines or 200,000 events a second | `gateway-parsing-and-rendering.md` |
| a small machine's network | about 100 MB/s | assumed |

## What grows in proportion

**Matchers.** Two copies take 265 GB: at least 300 machines of 4 GiB at 2.7 million each, and about
13,000 groups. A full subscription changes about `k / age` times a second, so changes grow with the
churn and not with the posts. With a fan-out of 10 to 15, two copies and 600,000 posts a second, the
cluster receives 12 to 18 million posts a second. At 25,000 a matcher that is 500 to 700 matchers, so
receiving, and not memory, sets their number.

**Gateways.** 650,000 lines and about 600,000 events a second are some 7 cores of work, and 300 MB/s
of traffic. Network and connections decide: 200,000 connections want 30 or more gateways.

## What breaks

**One log.** The feed is 78 MB/s. The leader takes that in and sends it to two followers: 234 MB/s,
where a small machine has 100. With 10 Gbit/s and four cores one log would do, up to about this size.
The 16 million retry keys would last 25 s, which is shorter than a client's patience, and 1 GiB of
retention 14 s. A checkpoint interval of 90 s holds 7 GB of feed.

**Routers.** Each follows the whole feed, and one core scans at most 250,000 posts a second even with
few routes. Adding routers does not help. This breaks first, between two and four times Tidewell.

**Links.** Each gateway has a link to every matcher, with up to 40 frames a second: 28,000 frames a
second on each of 30 gateways. That is about half a core, and it grows with the square of the size.

**The plan** is rewritten whole at each change, and each matcher follows all of it. 13,000 groups
are a few milliseconds a change, which is still tolerable.

## More than one log

A result needs one order only among a subscribe and the posts that can reach it. Since a newcomer's
radius is the whole world, that is every post, so logs split by area do not remove the need for a
total order. They can share one instead:

1. `n` data logs each take a share of the writes, chosen by a hash of the retry key, so that retries
   meet their first try and each log keeps its own keys.
2. One small ordering log commits a *cut* every 10 ms: how far each data log has committed. A tick is
   the records between two cuts, in the order of the logs, and positions follow from the counts. Plan
   records and admission stay in the ordering log's state, which must then see the subscribes: 25,000
   a second, well within one log.
3. A write is acknowledged when a cut covers it. That adds a second round of consensus, about 15 ms.
   A batch's lines must rise, so they are ordered within a tick by their place in the batch.
4. Each router follows one data log and the cuts, for all the matchers of its set. A matcher then
   takes `n` partial deliveries a tick and merges them by position. A result is the k least of a set,
   so the order of posts inside a tick does not matter to the engine.

With `n = 4` each log and router carries 2.5 times Tidewell's posts, which has been measured for the
log. Summaries are sent to four routers instead of one, and a router's own narrowing of newcomers is
four times slower, since it sees a quarter of the posts; the matcher's narrowing every 200 ms bounds
that loss. A stalled data log delays only its own writes, because the next cut simply leaves it where
it was.
