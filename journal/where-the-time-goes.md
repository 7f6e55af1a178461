# Where the time goes in `market`

## The question for real machines

**At full size, what does a change wait for, and what do the machines do meanwhile?** On one machine of 32 cores the surge [fills the cores](market-with-sleep.md), so every wait there is partly a wait for a processor
that another role holds. That machine also holds only a tenth of the posts and subscriptions. It cannot say which waits are the design's own, nor what sleeping results cost with 100 million posts in the store.

The smallest cluster that holds the data has 12 store nodes of 4 cores, 18 matchers of 3 (for their disks), 6 gateways of 3, 4 routers of 2, 3 log nodes of 3, and 6 load machines of 4.
Once it is loaded, it can also say what a machine that is lost in a second surge costs.

## The first run: commit 8a3a5315

`bench --shape market --scale 1 --seed 97 --progress-ms 500 --settle 40 --measure 100 --surge-at 100`, in six shares, with TLS (`reports/market-0.6-full`). The machines are virtual, with AMD EPYC cores whose speeds differ by up to a factor of 2.
Their network runs through tunnels, with a round trip of 3 ms. Each machine's `/proc` and `/v1/cluster` were read once a second, and two nodes of each role had a profiler for 55 s. It is one run.

**The gate passed, with a p99 of 661 ms on 32.5 cores.** 0.4.0 had 1,062 ms on 35.7, without the reads and late watches of the unwatched. The load machines' clocks differed by at most 78 ms, which may be in the waits.

| | took | the limit | how the limit is counted |
|---|--:|--:|---|
| A change, typical | 132 ms; 220 in the surge | 22 | Half a tick of 20 ms, seven hops of 1.5 ms, and an `fsync` of 1 |
| A change, slowest 1% | 400 ms; 679 in the surge | 32 | The same with a whole tick |
| An acknowledgement, typical; slowest 1% | 71 ms; 267 | 20; 30 | The same with six hops |
| A read of a sleeper, typical; slowest 1% | 94 ms; 322 | 15 | Five round trips, for the position, the matcher, the search and the bodies |
| A late watch, typical; slowest 1% | 272 ms; 675 | 15 | As a read, if its first result need not wait for the wake |
| Cores, steady | 30.1 | about 1 | 90,000 writes a second at 11 µs: 270 cache lines at 7 ns in the engines, and each byte parsed once, written three times and indexed three times |
| Waking the million that are watched | 160 s | 1.2 s | A question of 58 µs each, over the store's 48 cores |

**Phases.** The first rows are ages of the newest tick at a machine, as medians over the seconds. The last are times from the phase's start.

| | half of the machines | 90% | the last | why the last was last |
|---|--:|--:|--:|---|
| A tick has reached routers: steady; surge | 87 ms; 101 | 94; 110 | 94; 110 | No tail. All wait for the log |
| It has been matched: steady; surge | 73 ms; 106 | 95; 133 | 103; 137 | Little tail. The figures are taken at different moments of a tick, so matchers can seem to be before routers |
| A gateway lingers before it sends: steady; surge | 27 ms; 54 | 30; 77 | 30; 77 | Its own rule |
| The oldest result that waits for a fill: steady; surge | 100 ms; 185 | 155; 260 | 177; 300 | Two trips through the log, and the store |
| The stock is loaded, on store nodes | 1,561 s | 1,561 | 1,561 | The bench sets that pace |
| The watched are awake, on matchers | 159 s | 160 | 160 | No tail. All wait for the store |
| The surge of 10 s is filled, on matchers | 11.2 s | 12.3 | 12.3 | The busiest had 1.7 times the mean's fills, but was not last |

**What the machines did**, in cores, as steady; surge. *Computing* is the node's user time. *Sending* is its kernel time, which includes writes to the page cache, and the tunnel's. The rest of what is provided went to interrupts, the sampler and the host.

| | provided | computing | sending | waiting for disk | idle | idle for |
|---|--:|--:|--:|--:|--:|---|
| 6 gateways | 18 | 3.7; 5.4 | 4.2; 5.1 | 0 | 6.4; 3.7 | the log, the store's lookups, and their linger |
| 3 log nodes | 9 | 1.4; 1.7 | 1.3; 1.5 | 0.1 | 5.0; 4.3 | the next tick, and each other |
| 4 routers | 8 | 1.0; 1.1 | 0.7; 0.8 | 0 | 5.8; 5.5 | the next tick |
| 18 matchers | 54 | 8.0; 14.5 | 4.5; 4.7 | 0.3 | 36.0; 30.1 | the next tick |
| 12 store nodes | 48 | 9.9; 11.5 | 4.2; 4.3 | 0.5; 0.4 | 30.0; 27.4 | the next tick, and questions |
| The same, while the million woke | 48 | 23.5 | 7.0 | 2.7 | 12.8 | 64,000 major page faults a second |

**So the machines mostly wait, and there is no tail.** Two thirds of a typical change's wait has gone before any router has seen it, and a fifth is the gateway's linger. Matching is a few milliseconds of it. That calls for fewer steps in a row, not for more machines.

**My wrong guess** was that sleeping would halve the cores. Matchers did fall from 20.1 to 10.9, but the store rose from 6.8 to 12.6, and is now the largest role.

| steady | cores | the largest parts |
|---|--:|---|
| Store | 11.9 | Questions 28%, half of it copying blocks. Each node walks the whole feed, 25%. Merges 19%, which write 360 MB a second. Lookups for edits 12% |
| Matchers | 9.8 | The engine is only 17%. Reviewing refills 12%, finding bodies on disk 9%, checkpoints 6% |
| Gateways | 5.3 | Writing to streams 29%, two thirds of their events being `progress`. Parsing 15% |

A wake took two questions, and a question cost 2.1 ms there, against 0.34 on a store that fits in memory.

## A machine lost in the surge

The loaded cluster then took a second round with `--round 1 --scale 0.025 --existing-share 0 --faults` (`reports/market-0.6-faults`). It has the full rates and surge, on top of the first run's subscriptions and posts.
But only 25,000 more are watched, and none asks for existing posts, since the brute force does not know the first run's. So it is easier than `market`.

A matcher went silent and lost power 2 s into the surge, and was started again 21 s later. A store node lost power 40 s after the first fault, for 10 s. The gate passed.

| the longest wait, ms | a write | a stream |
|---|--:|--:|
| Before any fault | 904 | 960 |
| The matcher is away, through the surge | 672 | 1,621 |
| It returns | 238 | 750 |
| The store node is lost and returns | 938 | 947 |

No gateway or log node was lost, and on eight machines those cost most.

## One machine, after the first changes

The [door](door-windows.md) now goes by the present wait, the store's loops no longer stall, and matchers read cached bodies on their loops. These are three runs of each in turn, of the one-machine `market` with seed 31, on an idle machine of 32 cores.
The host kept the cores waiting for 490 and 270 s in the first pair, and for 3 to 13 s in the others. No run had a wrong result, and all failed the gate.

| | the new door alone, e8e7712d | with the store's, gateways' and matchers' changes up to e1792bfb |
|---|--:|--:|
| p99, ms | 19,509; 1,421; 2,475 | 2,025; 9,309; 2,588 |
| Refusals | 582; 0; 0 | 0; 186; 0 |
| CPU seconds | 581; 620; 635 | 531; 584; 552 |
| of the store | 135; 130; 133 | 102; 116; 97 |
| of matchers | 229; 269; 280 | 220; 247; 238 |
| of gateways | 147; 151; 151 | 143; 150; 146 |

So the door took the p99 from 6 to 13 s to about 2, and the rest saved a tenth of the CPU and no time.

**What stands in the way.** Here the machine is busy, where the real ones waited. In the surge the nodes take 22 to 24 of its 32 virtual cores, beside the load generator. Matchers take 11 to 13, and send 450,000 to 650,000 results a second.
The worst matcher is 400 to 750 ms behind from the surge's first seconds, though the busiest loop runs only 36 to 77% of the time. On another, busy machine, the scheduler's counts showed loops waiting for a core for 27 to 39% of those seconds, while the 14 compilers took 3.6 to 5 cores.
Each of the 300,000 newcomers keeps its own list, twice, though they share ten words and one spot: at full size that was 4.6 million insertions a second. Only a design in which a crowd shares its lists would remove that.

Later, with seed 47 and in turn with 0.5.0, in ms. The host stalled 0.5.0's first run, and all six failed the gate:

| three runs each | 0.5.0 | cf369723 |
|---|--:|--:|
| The headline's p99 | 30,654; 27,084; 27,793 | 6,965; 1,248; 2,734 |
| Freshness, p99 | 5,907; 5,955; 2,840 | 3,070; 844; 1,948 |
| A read of the unwatched, p99 | 2,915; 2,227; 795 | 2,359; 969; 2,124 |
| A late watch's first result, p99 | 1,117; 1,120; 740 | 2,697; 1,689; 2,407 |
| Refusals | 1,188; 788; 857 | 92; 0; 0 |
| CPU seconds in 30 s | 612; 631; 648 | 568; 548; 560 |

A late watch now gets its first result from the store without waiting for its wake, and that gained nothing here.

The full size has not been run again since these changes.
