# A surge's cost fell on those who post

**Found by** `market` on one machine, whose surge made [all results up to 6.7 s late](market-surge.md), with no fault.

**Cause.** A subscribe costs a few microseconds when it is matched, and its debt ends there. Its hundred insertions come later, and are billed to the posts that make them. So the subscriber looked cheap and always passed, and the posts were held.
With one token, or none, they also shared one queue.

**Fix.** Posts, subscribes and withdrawals have an account each. When posts have waited 250 ms though they come at about the rate that used to pass freely, every gateway holds subscribes to the rate of churn. They then go on at their mean rate since just before, which doubles every 3 s.
A flood of posts never had a usual rate, so it cannot hold a surge.

**Not built.** Matchers could bill a young subscription's insertions to its subscribe. That is the true cause, but it comes a second late, costs the engine's inner loop, and a higher price still holds back nothing whose debt has ended.

**Tests.** `SurgeSharesTest`, a model in which the whole surge would need 150% of a matcher. Posts waited 4.1 to 5.4 s and were refused, and now wait 0.9 to 1.2 s. With a machine lost in a surge that just fitted, they waited 4.0 s, and now 1.4.

**On real processes.** Three runs each, in turn, on 32 quiet cores. Times are ms.

```sh
bin/nearwatch bench --seed 51277 --shape market --scale 0.01 --stock-rate 85000 --settle 12 --measure 18 --surge-at 16
```

| | before | now |
|---|---|---|
| freshness outside the surge, p99 | 10,375; 4,755; 4,528 | no report; 505; 737 |
| its max | 18,969; 12,326; 8,942 | no report; 2,272; 2,690 |
| reads refused | 31; 17; 10 | no report; 0; 0 |
| subscribe to first result, p99 | 8,605; 5,226; 5,367 | about 25,000; **16,449; 17,205** |
| requests that got 429 | 0 | no report; 492; 491 |

No result was wrong. Every gate failed, for lateness and refusals. The first run with the fix was still draining, on busy cores, when it was cut off at 130 s.

**Cost.** The newcomers pay: the surge came in at 5,000 to 10,000 a second. [The limit on fills](bug-fill-flood.md) was in the same build, so neither's own part is known. Loading took up to 5 s longer.

**Wrong guesses.**

- **That held subscribes harm nobody.** In a first comparison, on 22 cores and with twice the data, acknowledgements' p99 rose from 3 to 10 s to 25 to 35 s, and one run of three was cut off. The bench had one pool of 256 connections, the held subscribes took them all, and posts waited in the client.
  It now has two pools, on both sides of the table above. A user's program can do the same to itself, so the manual says so.
- **That a request which is late is in the queue.** Without keys, each connection got a sliver at every turn, and none seemed to wait. Requests in pieces now count too, and a pool with its usual load is served in order.
- **That all who wait are rivals.** A hundred held subscribes left the posts a hundredth of the free budget.

**Left.** The longest waits are still over 2 s. Posts in one batch with subscribes wait with them.
