# The full load on 30, 300 and 1,000 matchers

[full-load.md](full-load.md) ends with a cluster that was exact and 11 s behind. This is the way from
there, run by run, with the bad runs kept. The raw reports are in `reports/`, under the names given.
No checked result was wrong in any run that was carried to its end.

The machines were rented, with 4 GiB a core, and a tunnel that uses their own cores. They differ in
speed by a factor of two or more. Two or three clusters often ran side by side. TLS was on. I read
each role's rates from `/v1/cluster` every 10 s, and took flight recordings of whatever stood out.

## 30 matchers

| run | commit | loaded in | p99, all | p99 outside the surge | max | gate |
|---|---|--:|--:|--:|--:|---|
| `30-matchers-1` | `5f372fe` | 561 s | 526 | 482 | 997 | failed: 429s while settling |
| `30-matchers-2` | `91f1d99` | 566 s | 261 | 153 | 675 | passed |
| stopped | `752c765` | 330 s | | | | |
| `30-matchers-3` | `752c765` | 447 s | 309 | 117 | 750 | passed |

**The first run held, thanks to the [routers' catching up](routing-lagging-routes.md).** Two things
spoiled it, both in the planner. One slow machine stayed 4 to 7 s behind for two minutes. Its loop
tops out at 0.8 of a core, so its load looked only a fifth above the mean, and the planner made 170
moves among the others. And each jump of the hotspot fell on the few matchers that held that town:
730,000 insertions a second on one, against a mean of 230,000. See [placement-lag.md](placement-lag.md).

A profile there showed that probes cost more than insertions, and that four of a post's five or six
words had passed no box. The router knew which, and now says so ([engine-lean-probes.md](engine-lean-probes.md)).

**The second run** made 4 moves in place of 205. What remained was the surge's own p99 of 277 ms, and a
median of 88 ms: a result waited for all of its stream's matchers, and now does not.

**The third I stopped**, for two reasons. A gateway's machine lost 60% of its time to its host, and
acknowledgements through it took 500 to 900 ms. And I had loaded beside 12,000 posts a second, not
20,000. That loads faster, but leaves the subscriptions younger. The rise to 60,000 then put streams 6 s
behind for half a minute, and about 25 writes got 429. A subscription takes about `k ln(posts / k)`
insertions whenever they come, so what loading skips is owed at the rise.

**The last run** loaded beside 20,000 again. Bystanders gained, 153
to 117 ms, and the surge did not: 325 against 277. Its 300,000 watches change with nearly every post
at first, and nine gateways render them all. With 48 gateway cores, on the large cluster, it was 190.
So the p99 of 200 ms is missed here. Next I would move cores from routers, which were 17% busy, to gateways.

## 300 matchers

| run | commit | loaded in | p99, all | p99 outside the surge | max | fan-out |
|---|---|--:|--:|--:|--:|--:|
| `300-matchers-1` | `c23ef45` | 269 s | 303 | 378 | 1,718 | 11.6 |
| `300-matchers-2` | `752c765` | 230 s | 183 | 121 | 543 | 13.5 |

I expected the hotspot to own the tail. **The planner's answer to it did.** The hottest matcher used
a quarter of a core, and was given fifteen splits at once. A split pauses both copies of a group, so
nothing covers for it. Now a matcher splits one group at a time, and late if it has time to spare.
Scattering towns cost two points of fan-out.

An empty cluster's plan knows nothing of where people live. At 180,000 subscribes a second, three cold
matchers got twenty times their share, and the load stood at 15,000 a second for over a minute. The
second run rose to its rate over 60 s, and the planner no longer cuts up a matcher that is behind.

## More posts

All on the 40 million standing, with a smaller population added to be watched.

| offered | routers | commit | what happened |
|--:|--:|---|---|
| 240,000 | 48 | `c23ef45` | routers saturated within 20 s; stopped. It had another map by mistake, so the planner was busy too |
| 240,000 | 96 | `8fd79df` | the log took it, at 64 ms. Routers were 56% busy but 0.9 s late on average, and then matchers herded; stopped |
| 150,000 | 96 | `8fd79df` | held for 94 s, with a max of 435 ms; the slowest router was 60 to 86% busy |
| 150,000, then a burst of 600,000 | 96 | `8fd79df` | 108 s behind, and not recovered 45 s later (`300-matchers-burst-1`) |
| 60,000, then that burst | 48 | `752c765` | half of it refused; 5.3 s behind, and fresh 8 s after it (`300-matchers-burst-2`) |

**Routers stop it.** Each follows the whole feed at 2.5 to 4 µs a post, most of that waiting for memory,
so doubling their number bought little. The slowest of 96 machines sets the pace, and one that relays
sets it for its branch too. My guess of the log as the limit was wrong: it took 440,000 a second.

That is what made the first burst so bad. The log admitted twice what routers carry, they fell out of
their rings, and 96 of them read the log again at 650 MB/s from each log node. Gateways now refuse posts
when most groups fall behind together, and matchers bear a slow router for a while. I did not get to run
240,000 again after that. The next idea is to give each router a share of the posts, not of the matchers,
as in [ten-times-tidewell.md](ten-times-tidewell.md).

## 1,000 matchers

Three or four to a one-core machine (`1000-matchers`, `a3e91d6`). The first 200 s loaded only 2.5 million:
four JVMs were compiling on one core, and one matcher was left with 261 groups, a minute behind. It
recovered by itself, and loaded in 458 s. Gateways are the limit there, since their cost is the number of
small frames: a loop 55% busy, and an acknowledgement p99 of 261 ms.

## Faults at full load

`30-matchers-faults-1` froze, cut off and powered off routers and matchers: 925 ms at worst, where 4.8 and
6.5 s had been seen before. It used another seed, and so another map than the 40 million, which made it lighter.

`30-matchers-faults-2` went to 70 s, and my schedule was the first cause. I froze a second log node 21 s
after restarting the first, and cut off the third 18 s later. **The first needed about 50 s to rejoin at
this rate**, which I had not known, so writes stopped for most of 40 s. The leader also logged that its sender for
that node had failed, which is unexplained. The retried posts then flooded the routers, whose matchers herded; that
build had neither cure.

`30-matchers-faults-3` had both cures, and spaced the log's faults out. Eight of nine stayed within 2 s. The
ninth, a router cut off, gave 4 s twice: at the cut and 14 s later. It came 23 s after another router restarted,
and two matchers had been reported as catching up ever since. So I think that some groups had no fresh copy
to turn to, and that bearing a slow router made it longer than in the first run. I did not confirm either.
The next thing to try is that a matcher stays on its stand-in router until the returned one has warmed up.

## Six machines

`six-machines` has 1 million subscriptions and 20,000 posts a second on six machines with several nodes each.
`aimed-kills.txt` is the kill of the source, target, router and planner in a move, a split and a surge: all
twelve hit, and every promise was kept. `promises.txt` and `summary.txt` are the machines' faults, seen by
the checker and by the bench. My cut of all power came just after that load ended, so it was repeated
under load on `ccde719` (`all-power-*`): writes were back in 16 s and streams in 62 s, with nothing lost.

**The two clients disagreed on the waits.** The checker saw acknowledgements of at most 558 ms and streams at
most 1,409 ms behind, but for a lost gateway, where its own connections waited 20 and 28 s. The bench saw far
worse, and said that it was at its limit. So I ran the same workload from four load machines in place of one
(`six-machines-2` and `-3`, on `ccde719`). Each cell is the worst freshness on open streams and the slowest
acknowledgement, in ms:

| fault | one load machine | four |
|---|--:|--:|
| power: a log node, the leading planner, two matchers | 2,075; 1,905 | 482; 115 |
| the same, with the log's leader | | 577; 409 |
| power: a planner, a router, two matchers | 1,553; 1,223 | 1,265; 53 |
| a log node's machine cut off | 2,521; 2,187 | 559; 477 |
| power: a gateway's machine | 4,867; 3,925 | 2,441; 2,376 |
| a machine frozen | 1,499; 1,226 | 1,782; 695 and 551; 493 |
| a slow disk | 1,708; 1,574 | 430; 120 |

The machines were new ones, and leaders sat elsewhere, so the columns are not a clean pair. But as traffic
began, with no fault, one share saw 11 s while another saw 81 ms through the same gateways, so that wait is
inside the generator. My guess is its pools: any stall opens up to 1,256 connections, and their TLS
handshakes run on the loop that sends. A gateway's loss is the one fault still over the limits. One share was
at its limit in that run too, so I cannot say how much of it is the cluster's.

### The gateway's loss, again

After [the handshakes moved](gateway-reconnect-storm.md) in both the gateway and the bench, I ran three pairings on the same ten
machines, so that a better instrument could not pass for a better product. Each had a fresh cluster and three power cuts of a
gateway's machine, which came back after 12 s (`gateway-loss-1` to `-3`). Old is `3c2911c`, and new is `abea7af`.

| cluster | bench | worst freshness on open streams | slowest acknowledgement |
|---|---|--:|--:|
| old | old | 2,206; 2,298; 2,919 | 1,675; 1,675; 2,165 |
| new | old | 839; 1,238; 953 | 683; 764; 683 |
| new | new | 1,781; 1,015; 1,370 | 676; 685; 684 |

So the gain is the cluster's, and my guess that the generator was to blame was wrong for this fault. I had also looked at the
wrong moment. The old cluster's slowest acknowledgement came each time 14 or 15 s after the cut, when the gateway was **back**,
and presumably cold under its share of new connections. The loss itself stayed within the limits in two of the three cuts. The two commits
differ in more than TLS, so that it is the cause rests on the measurements of a gateway alone.

At a cut, 600 ms of each figure is the bench's own wait before it leaves a silent gateway. The worst freshness, 1,781 ms, has little
margin. It came in the second of the cut, and I did not trace it.

That was one set of machines, and a fast one. Slower ones [missed the limits by far](gateway-warm-up.md).

`six-machines-4` and `-5` then have every fault on `0e05512`, and with `gateway-loss-3` are the source of most of the manual's table. Their seconds count from the
start of traffic:

| run | faults |
|---|---|
| 4 | power: 53 the log's leader, 108 a router, 153 a router and a log node, 208 and 543 a gateway; frozen: 253 a gateway, 298 the leader, 463 a router; cut off: 343 the leader, 383 a gateway, 423 a router, 503 the leader and a router, one way |
| 5 | 48 a slow disk, 98 packet loss, 138 clock jumps, 188 all power, 348 the leader's machine destroyed |

Any fault that takes a router costs 1.0 to 1.3 s, against 0.5 s for the log's leader: matchers wait through 600 ms of silence and 200 ms
of proof before they move.

### The promises, checked again

`reports/promises` has the verdicts of the checker, and of a probe that polled `healthy` beside streams of its own. Both ran beside the bench's
load, with faults chosen independently of the code. The probe was a throw-away, and is not kept.

| run | commit | faults | verdict |
|---|---|---|---|
| A | `1d6cee6` | power cuts of each role and of all, old disks, freezes, cuts both ways and one way, a slow disk, 15% loss, clock jumps | `healthy` came [too soon](health-late-feed.md#what-the-proof-missed); all else kept |
| B, B2 | `115149b` | the same | kept. B's probe failed to start, so it was run again as B2, whose probe ended before the last return to health |
| C | `115149b` | a machine destroyed and replaced, all power, the twelve aimed kills | kept |
| D | `d45f99f` | four cuts of a gateway, a router's, the leaders', a freeze, all power | kept |

In C, streams were 4 s behind when the planner was killed in mid-move. A router had restarted a second before, and I suspect that, as at
[full load](routing-lagging-routes.md), but could not make it happen on one machine. In A, a log node had not caught up 34 s after a partition
healed; six repeats on one machine took 5 to 6 s. The checker's longest waits on streams begin at a gateway's power cut, and are probably its own, since it
has no time-out for silence.

After the [work on a gateway's takeover](gateway-takeover.md) the check was made again. The bench's reports are `six-machines-6` to `-8`.

| run | commit | faults | verdict |
|---|---|---|---|
| E | `6f4db46` | power cuts of each role and of all, a freeze, cuts, loss, a slow disk, clock jumps | kept. Two log nodes were left drained by mistake from the sixth step on |
| F | `6f4db46` | a slow leader, a one-way cut, the twelve aimed kills, a machine destroyed | kept, but for `--healthy` |
| G | `c701484` | power cuts of each role and of all, freezes, a one-way cut, the planner in mid-move | kept by the bench and the probe, but not `--healthy`. The long checker had not finished judging when the machines were given up |

- **`--healthy` failed in F and G**, by 6.9 and 2.7 s, in the checker's first seconds. On one machine, a checker started on two cores failed in the same way against the
  old build and the new (3,390 and 2,717 ms). A warm one beside it saw at most 288 ms from then on. So the wait is the checker's own, and the checker was left as it was.
- **E's first 7 s had waits of 5.2 s with no fault**, in the two shares whose machines had just started the checker and the probe. E's checker also saw one stream 113 s
  behind after a gateway's cut. That may be its own dead connection, which was not shown.
- **E's mistake found a fault.** A drained leader hands the lead to the one undrained node, even when that has just restarted, and writes stopped for 5.7 s. Not mended.
- **The planner's kill costs nothing alone** (212 ms in G). Just after a router's restart it was again slow (2,747 ms in F), which points at the cold router.
- **A gateway's cut missed both limits once in each of E and G**, for a second: 2,213 and 2,107 ms for streams, and 1,299 and 1,302 for writes. Each time the survivor was half
  a minute old. In G one acknowledgement took 1,032 ms with no fault in force, for no cause that was found.
