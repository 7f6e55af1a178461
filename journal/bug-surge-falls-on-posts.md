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

## Runs that stay busy after the surge

**None of six runs hung, but the slow end is still there.** On `7ffb467a`, two runs of three drained for about two
minutes, and ended by themselves after 205 and 195 s. A limit of 130 s would have cut both off. On `e066ae99`, no run
drained for more than about 10 s. No result was wrong. The cause is still not known.

**Method.** Before is `e066ae99`, which has neither this fix nor the limit on fills. Now is `7ffb467a`, 187 commits
later. They took turns, the earlier first, three times with no warm-up, each with its own bench and a fresh cluster. The
virtual machine had 32 cores of an AMD EPYC and 128 GiB, and ran nothing else, but its host was shared.

```sh
bin/nearwatch --version    # builds; once for each commit
timeout -k 10 330 bin/nearwatch bench --seed 51277 --shape market --scale 0.01 --stock-rate 85000 \
  --settle 12 --measure 18 --surge-at 16
```

Waits are in ms. The times of draining are those of the progress lines, which come every 5 s.

| | before, 1 | before, 2 | before, 3 | now, 1 | now, 2 | now, 3 |
|---|---|---|---|---|---|---|
| exit code | 1 | 1 | 1 | 1 | 1 | 1 |
| whole run, s | 87 | 75 | 71 | 123 | **205** | **195** |
| lines that said "draining", at s | 55 | 45 | none | 85 to 90 | **55 to 170** | **50 to 155** |
| wrong results | none | none | none | none | none | none |
| the gate failed on | accepts | accepts | accepts | fresh, accepts | fresh, accepts | fresh, accepts |
| freshness outside the surge, p50 | 2,231 | 756 | 316 | 123 | 471 | 121 |
| its p99 | 6,716 | 3,260 | 1,978 | 724 | 2,273 | 825 |
| its max | 9,402 | 5,558 | 5,837 | 2,568 | 5,136 | 2,108 |
| subscribe to first result, p50 | 2,944 | 851 | 528 | 8,721 | 11,630 | 9,389 |
| its p99 | 8,535 | 2,971 | 3,116 | 18,048 | 22,095 | 22,253 |
| its max | 13,277 | 3,541 | 4,882 | 18,401 | 25,533 | 23,871 |
| reads that got 503 | 4 | 1 | 3 | 0 | 0 | 0 |
| writes that got 429 | 0 | 0 | 0 | 531 | 732 | 626 |
| loading, s | 20.1 | 14.2 | 15.6 | 49.0 | 20.9 | 16.1 |
| posts live when traffic began, of a million | 798,073 | 956,573 | 916,323 | 111,167 | 782,073 | 904,823 |
| CPU seconds of the whole run | 1,818 | 1,472 | 1,394 | 2,515 | 4,031 | 3,923 |
| seconds that the cores waited for the host | 34 | 1 | 1 | 21 | 13 | 3 |

The earlier bench has no check named `fresh`. Its runs would have failed that too.

**The two slow runs.**

- Neither broke `completes`. So every write was acknowledged, and every stream got past the last one within the bench's
  patience.
- They were working, not idle: each used about 20 cores on average over the whole run, as the short runs did.
- They had not caught up when they ended. At their last progress lines nothing was being written, 301 and 443 results
  came a second, and the slowest streams were 269,519 and 325,638 positions behind the newest seen. When draining
  began, they had been 1,654 and 1,181 behind. Posts go on expiring after the traffic stops, so the log still grows.
- As traffic ended, both clusters were not healthy: 650 and 1,062 results on `matcher-1` waited for the store to name
  their next nearest posts. The two earlier runs that printed a line in draining said the same of 13,880 and 3,476
  results, yet ended soon. A line in draining only repeats the last sample of health from the traffic.
- The bench waits up to 60 s each for acknowledgements, for health and for the streams. If health does not return, it
  goes on and reports nothing. The length of these drains suggests that it did so, but that was not recorded.

**What this does not show.**

- **That the cluster becomes healthy again.** The bench stopped it while streams were still behind.
- **That today's code ever drains this load quickly.** Its one short drain came after a slow load, which left a ninth
  of the stock. Why that load took 49 s is not known. The first run before and the second run now also warned that
  loading was late.
- **Which commit or role is the cause.** No commit between the two was run, and nothing was profiled. The runs that were
  cut off earlier were not repeated on their own build.
- **Exact waits.** In all six runs the load generator warned that it was at its limit. Its own lateness at p99 was 238,
  58 and 85 ms before, and 33, 44 and 23 ms now.

**Newer worst cases.** Others' results were up to 5.1 s late, against the 2.7 s above, and a newcomer waited 25.5 s.

## How long the cluster stays busy after the surge

**It becomes healthy again, 125 to 129 s after the traffic ends. The release takes 92 to 107 s**, so it stays busy too.
Its bench only stopped sooner: the release was healthy for a moment at about 10 s, and the bench ends its wait at the
first healthy answer.

**Method.** Before is `e066ae99` and now is `d0204b9a`. They took turns, three times with no warm-up, each on a fresh
cluster, on 32 cores of an AMD EPYC with 128 GiB and a shared host. `/v1/cluster` was read each second, and its figures
kept every 10 s. Times count from the planned end of traffic.

```sh
bin/nearwatch up --dir "$DIR" --matchers 14 --stores 4 &
bin/nearwatch bench --url "$GATEWAYS" --seed 51277 --shape market --scale 0.01 --stock-rate 85000 \
  --settle 12 --measure 18 --surge-at 16
```

| runs 1, 2, 3 | before | now |
|---|---|---|
| healthy, and then for 10 s, from s | 106, 107, 92 | 127, 125, 129 |
| the bench exited at s | 22, 16, 20 | 151, 145, 127 |
| results waiting at 40 s, the peak, thousands | 963, 973, 972 | 807, 734, 748 |
| moves | 167, 167, 208 | 391, 348, 312 |
| CPU seconds of the whole run | 2,784, 2,503, 2,420 | 4,549, 4,405, 4,194 |
| seconds that the cores waited for the host | 76, 8, 4 | 69, 30, 4 |
| the gate failed on | accepts, accepts, nothing | fresh and accepts, each time |

The second run of each follows, as before / now. Counts are sums over nodes, so they include copies. CPU is in cores.

| s | results waiting, thousands | fills a second | live posts, thousands | matchers' CPU | stores' | gateways' |
|---|---|---|---|---|---|---|
| 0 | 48 / 8 | 10,304 / 3,681 | 1,844 / 1,721 | 12.9 / 7.9 | 6.3 / 7.9 | 5.0 / 3.7 |
| 10 | 1 / 2 | 6,394 / 6,459 | 1,484 / 1,510 | 2.8 / 4.3 | 3.5 / 5.2 | 0.9 / 2.1 |
| 20 | 167 / 135 | 11,364 / 11,022 | 983 / 985 | 4.2 / 8.6 | 5.5 / 8.2 | 0.2 / 2.9 |
| 40 | 973 / 734 | 6,168 / 6,125 | 0 / 0 | 7.1 / 7.5 | 6.9 / 12.6 | 0.1 / 2.1 |
| 60 | 870 / 700 | 3,461 / 1,752 | 0 / 0 | 0.9 / 1.3 | 9.3 / 18.0 | 0.1 / 1.5 |
| 80 | 627 / 620 | 12,188 / 3,581 | 0 / 0 | 1.1 / 1.2 | 5.8 / 16.9 | 0.1 / 1.5 |
| 100 | 140 / 551 | 11,182 / 240 | 0 / 0 | 1.5 / 1.4 | 5.5 / 16.6 | 0.1 / 1.9 |
| 110 | 0 / 503 | 6,605 / 665 | 0 / 0 | 2.6 / 2.0 | 3.5 / 15.8 | 0.3 / 1.7 |
| 130 | - / 0 | - / 27,772 | - / 0 | - / 1.6 | - / 2.0 | - / 0.1 |

Whenever there were problems, the first said that a matcher's "results wait for the store".

**The backlog comes from expiry.** What the surge left is nearly gone at 10 s. Then the whole stock expires, by 40 s,
and the results that lose their posts ask a store that has none. At most 51 refills a second failed, and mostly none,
so this is no loop of failures and retries.

**Today's fills almost stop.** From 50 to 100 s the stores used 16 to 18 cores, against 6 to 10 before. Between 100 and
120 s fills fell as low as 165, 240 and 6 a second, with half a million results waiting. Those were then cleared within
10 s, at about the time that the bench closed its streams, or soon after.

**Likely cause, from reading the code: recalls starve fills.** The release has no recalls.

- Every 16 ticks, each waiting watch asks the store again what its result was (`Recalls.java:72`), at any distance
  (`StorePast.java:242`).
- It may do so while unwatched fills are late (`StorePast.java:147`), and it asks as `PROMPT` (line 170).
- The store takes prompt asks first, on up to four threads. It starts another kind only if no prompt one is queued and
  fewer than two run (`StoreServer.java:209` and `272`). So recalls can keep out the fills of unwatched results.

**What this does not show.**

- **That recalls are the cause.** They were not counted, and nothing was profiled. The rule at line 147 came with
  `8edaff7b`, after the slow drains of `7ffb467a`, so it cannot explain those.
- **That today's code is slower under the same load.** The release's watchers had left by 22 s, and today's stayed for
  about 100 to 120 s.
- **That it recovers while watchers stay.** No run kept them to the end.
- **Why an empty store is slow to search**, in both versions.

The load generator warned that it was at its limit in all six runs. Of a million posts, 797,000 to 930,000 were live
when traffic began before, and 709,000 to 772,000 now.

**Another reading, also untested.** The backlog cleared 80 to 90 s after the last post expired, which is about when removed posts leave the store's files. Until then, a search that finds nothing passes over all of them. That would also explain the release, and the slow runs from before `8edaff7b`. That commit has since been [taken back](bug-backlog-stops-watches.md), for another reason.
