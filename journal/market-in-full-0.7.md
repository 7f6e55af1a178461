# `market` in full, on 0.7.0

## The question of the first run

**Do 40 million searches still fit, now that a sleeper counts as it would awake, and which code takes the time in a mass wake and in the surge?** The fixes of 0.7.0 changed what matchers and routers admit, and
none of them was timed. One machine holds a tenth of the data, keeps all of it in the page cache and has no network, so it shows neither the room nor the cost of a cold question.

The cluster is the smallest that holds the data: 12 store nodes of 4 cores, 18 matchers of 3, 6 gateways of 3, 4 routers of 2, 3 log nodes of 3, and 6 load machines of 4.

## The question of the second run

**Do the log's credit, the new door, one sweeper a shard, rebuilds that begin asleep and the kept page cache hold at full size, and through the faults that brought 0.6.0 down?** Each was tried alone, on a few cores or in the simulation.
The collapses that they answer showed only with 100 million posts, cold pages and uneven hosts. The cluster is the same. After the measured time come the loss of the leader, a gateway and a store node's disk,
slow machines, two matchers' disks, an overload, and the loss of all machines.

## The question of the third run

**Do the changes that the second run called for hold, and does the gate pass?** They are a door that sheds withdrawals, an heir that is judged by its disk, a credit that tells slow commits from a full queue, slices of the feed,
a stronger hold on the page cache, and served copies before replays. The slices do nothing with three store nodes, and the rest showed only here. The cluster and the faults are the same, and the seed is new.

## The runs

```sh
bench --shape market --scale 1 --stock-rate 100000 --progress-ms 500 --settle 40 --measure 100 --surge-at 100 --seed S
# and in the second and third
  --then-faults 460 --burst-rate 180000 --burst-at 400 --burst-seconds 20 --burst-word-share 0
```

Each ran once, in six shares, with TLS, on other hosts (`reports/market-0.7-first`, `-second`, `-third`). The stock came at 100,000 a second and not 70,000, which saves seven minutes and leaves more of it live.
`/proc` and `/v1/cluster` were read every 2 s. **No checked answer was wrong in any run.** Forty million fit, in 50 to 63% of the matchers' room.

| | first: before the changes | second | third |
|---|--:|--:|--:|
| Commit; seed | e1ffe35a; 307 | 663a82a0; 311 | fda73ab5; 317 |
| The gate | **failed** | **failed** | passed |
| Freshness p50; p99; max, ms | 163; 463; 3,539 | 187; 1,003; 2,037 | 120; **288**; 525 |
| Acknowledgement p50; p99 | 58; 208 | 57; 276 | 46; 96 |
| Reads of the unwatched; late watches, p99 | 338; 392 | 289; 468 | 134; 147 |
| Cores in use | 25.1 | 26.1 | **22.3** |
| The million woke in, s | 112 | 43 | **36** |
| Log nodes sent, MB a second | 273 | 273 | 86 |
| The leader's µs for a position | 3.5 | 3.5 | 3.4 |
| Cores that hosts withheld from the nodes, steady | 13.7 | 7.9 | 3.5 |
| The load machines' clocks differed by at most, ms | 79 | 74 | 141 |

**The third run had the best hosts, and that may be most of its gain in waits.** Each second's p99 follows what was withheld from the worst gateway in it:

| Cores withheld from one gateway, of 3 | first: seconds; their median p99; longest wait | second | third |
|---|--:|--:|--:|
| under 1 | 30; 267; 685 | 30; 206; 260 | 100; 188; 525 |
| 1 to 1.5 | 50; 296; 606 | 26; 275; 2,037 | |
| 1.5 to 2 | 16; 315; 1,457 | 44; 341; 1,259 | |
| over 2 | 4; 1,747; 3,539 | | |

Both failures came in the surge, beside such a gateway. [Its cause](slow-gateway.md#at-full-size-with-a-host-that-withheld-70) is known and not mended, so the same hosts could fail the third build too.

## Faults

These are the longest waits in seconds, as write / change. The figures of 0.6.0 are from a tester's one run of the same layout. Its bench left a silent gateway's streams 0.5 to 1 s later than this one does.

| | Aim | 0.6.0 | second | third |
|---|--:|--:|--:|--:|
| The leader goes silent and is killed | 1 / 2 | 2.3 / 2.5 | 0.6 / 0.7 | 0.5 / 0.5 |
| It returns after 16 s | 1 / 2 | 7.9 / 15 | 0.8 / 0.7 | 0.4 / 0.5 |
| A gateway does the same, and returns | 1 / 2 | 1.9 / 2.6 | 0.9 / **2.4** | 0.8 / 1.4 |
| A store node loses its disk | 1 / 2 | 0.9 / 1.0 | 1.0 / 0.8 | 0.3 / 0.7 |
| A node of each role is held to half its cores or a third, all at once, for 25 s | 2 / 2 | | 0.9 / 1.5 | 0.4 / 0.5 |
| The two matchers that share most lose their disks | 2 / 2, and their own 20 | 158 / 149 | 1.5 / 7.6, their own included | 1.2 / 1.0 |
| Posts come at three times the rate for 20 s | 2 / 2 | over 170 | **18 / 18** | **5.6 / 13** |
| Seconds from its end until no wait is over 2 s | 5 | never | **9** | 2 |
| Every node is killed: seconds from the start until all groups are served | fresh in 60 | most in 80 | **about 130** | about 50, but **not fresh** in 93 |

The files were not on a disk that drops unsynced writes, so these are kills and not power cuts. The log node that was held to one core was the leader only if it had won the last election, which I did not check.
The double loss is smaller than it was, since [pairs are spread](spreading-second-holders.md): 17 groups, and not 96. Few checked results are in those, so the third run's 1.0 s may miss the worst.

The overload and the restart came while the wiped store node was still fetching its 12 GB, which takes about four minutes. So its shard had two copies, and it was that shard which refused posts first.

## Where the time goes

This is the third run. The limits are counted as [before](where-the-time-goes.md).

| | took | the limit |
|---|--:|--:|
| A change, typical | 100 ms; 123 in the surge | 22 |
| A change, slowest 1% | 199 ms; 290 in the surge | 32 |
| An acknowledgement, typical; slowest 1% | 46 ms; 96 | 20; 30 |
| A read of a sleeper, typical; slowest 1% | 61 ms; 134 | 15 |
| Cores, steady | 20.4 | about 1 |
| Waking the million | 36 s | 12 s: four shards at [147 µs](mass-wakes.md) each, over 48 cores. With a question of 58 µs it would be 1.2 |

| steady; surge | half of the machines | 90% | the last | why the last was last |
|---|--:|--:|--:|---|
| A tick's age at routers | 92 ms; 95 | 94; 97 | 94; 97 | No tail. These ages include the clocks' error, which was large in this run |
| At matchers | 58 ms; 76 | 93; 115 | 109; 117 | Their clocks, and up to 0.5 of a core withheld. The two were not told apart |
| A gateway's linger | 19 ms; 30 | 22; 35 | 22; 35 | Its own rule |
| The oldest result that waits for a fill | 54 ms; 88 | 90; 113 | 98; 117 | Two trips through the log, and the store |
| The watched are awake | 34 s | 35 | 36 | No tail. All wait for the store |

What the machines did, in cores, as steady; surge. *Sending* is the node's kernel time and the tunnel's.

| | provided | computing | sending | waiting for disk | withheld | idle | idle for |
|---|--:|--:|--:|--:|--:|--:|---|
| 6 gateways | 18 | 3.2; 4.6 | 3.4; 4.6 | 0 | 0.5; 0.6 | 8.5; 5.4 | the log, lookups and their linger |
| 3 log nodes | 9 | 1.1; 1.2 | 0.9; 1.0 | 0.1 | 0.2 | 6.0; 5.8 | the next tick, and each other |
| 4 routers | 8 | 0.9; 1.1 | 0.6; 0.7 | 0 | 0.1 | 6.1; 5.8 | the next tick |
| 18 matchers | 54 | 5.8; 10.0 | 3.4; 3.8 | 0.3 | 1.8; 1.9 | 39.9; 34.7 | the next tick |
| 12 store nodes | 48 | 4.9; 6.7 | 3.1; 4.0 | 0.4; 0.9 | 1.0; 0.9 | 36.8; 33.4 | the next tick, and questions |
| The same, while the million woke | 48 | 25.4 | 4.7 | 0.2 | 0.5 | 14.9 | 6,000 major faults a second, where the first run had 60,000 to 126,000 |

## What stands in the way

- **Of 150 ms: steps in a row, which nothing here shortened.** Half of a typical change has gone by its acknowledgement, and a fifth is the linger. The first run's profiles are flat. No method has a tenth of a matcher's or a gateway's loop.
- **Of a gate that always passes: gateways.** They are the one role that is over half busy, so they have least to lose to a host.
- **Of an overload within 2 s: the store.** The log took 391,000 positions a second, 2.4 times the usual, and held almost nothing back. But one shard fell behind, with 49,000 major faults a second over the store, and results waited
  up to 17 s for their fills. The door let in more than the store could fill for. The credit keeps only the log prompt.
- **Of a restart in 60 s: the load that has waited.** The bench offers everything that was due meanwhile, and that is an overload on cold nodes. Gateways computed for 7.9 cores, against 3.2.
- **Of 2 µs for a position:** [replication](log-cost-of-edits.md).

## Wrong guesses

- **That the first run would show the surge held at the door, as 0.6.0's had.** It did not, so that wait of 38 s was never traced.
- **That a leader which is late should try any follower.** In the second run it handed the lead to a node whose disk had just lost it the lead, and writes waited 9 s. [Heirs](bug-slow-leader-stays.md) are now judged by their disks too.
- **That the store node which lost its disk was stuck,** since it reported no bytes for four minutes. It was fetching at 52 MB a second, and reports nothing until it has all. A restart makes it begin anew.
