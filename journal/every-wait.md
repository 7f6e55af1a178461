# Every wait from the socket to the stream

**Problem.** On real machines [an acknowledgement took 71 ms](where-the-time-goes.md) against a limit of 20. On one machine, reads of sleepers and late watches took over 2 s in the surge, and newcomers got 429. The parts had been [computed](gateway-market.md), but never timed.

**Method.** A build noted the time at each hand-over, in every process, by the machine's one clock. [The patch](reports/every-wait/trace.patch) applies to 85666ba6, and [the whole tables](reports/every-wait) are beside it.
The runs are of `bench --shape market --stock-rate 85000 --settle 10 --measure 30 --surge-at 22 --seed 31`, on 32 virtual cores with other work at idle priority.

- The **quiet** run passed the gate, with a p99 of 442 ms, a max of 1,129 and 512 CPU seconds. It had the previews below, and a first form of the change to the door. That had little part in it, since debts stayed mostly under the budget.
- The **starved** run had `--scale 0.03` and a profiler. It failed, with 331 refusals.

## A change

Times are ms, as median; p99. The surge is its last 8 s.

| Its own time | quiet, steady | quiet, surge | starved, surge | what it buys |
|---|--:|--:|--:|---|
| Reading and parsing 500 posts | 4.2; 12 | 6.6; 43 | 8.2; 82 | Work |
| To the node's loop | 0.0; 4 | 0.4; 9 | 4.2; 99 | |
| The door, for posts | 0.1; 0.3 | 0.1; 0.4 | 0.1; **812** | See below |
| Lookups, of the slowest shard | 1.5; 31 | 6.6; 40 | 41; 194 | One live post for an id |
| Waiting for the tick | 10; 26 | 11; 38 | 13; 90 | [A quarter of the cores](speed-tick-length.md), against ticks of 10 ms |
| Packing the entry | 2.7; 8 | 3.6; 19 | 5.1; 33 | Half the bytes, on two links and three disks |
| One sync | 3.4; **80** | 2.2; 42 | 2.7; 33 | |
| Unpacking | 1.1; 4 | 1.4; 5 | 1.6; 28 | On the leader, nothing |
| Applying | 3.2; 11 | 4.2; 17 | 5.1; 33 | Work |

| Since its entry was proposed | quiet, steady | quiet, surge | starved, surge |
|---|--:|--:|--:|
| The leader has applied it | 18; 163 | 23; 101 | 54; 133 |
| A majority has vouched, and the writer is answered | 20; 189 | 29; 137 | 82; 217 |
| A router has it | 24; 189 | 39; 139 | 84; 181 |
| It is matched | 40; 209 | 92; 290 | 215; 738 |
| A gateway's thread has the result | 47; 217 | 104; 302 | 263; 787 |
| It is written to a stream | 50; 213 | 134; 312 | 250; 809 |

The rows are separate samples, so their differences are rough.

**No large wait buys nothing.** A steady acknowledgement of 41 ms is 10 of tick, 13 of work on half a megabyte, and about 13 in Raft's threads, copies and sync. Real machines add five round trips of 3 ms: the client's, the lookup's, the leader's, Raft's, and the commit's notice with the digest.
The limit of 20 ms counted three of them, and no work.

- **The leader no longer unpacks its own entry.** Followers hear of a commit only after that, so every write gains the 1.1 ms, and the leader 5% of its CPU. Both are the measured cost of the step, and were not timed again.
- **The steady tail is the disk.** The log shares it with the store's merges, and a commit may wait for two syncs.
- **The linger is not a fifth of a steady change**, as [its figure suggested](where-the-time-goes.md). Here it stood at 14 ms, but cost about 3, since a result after a quiet spell does not wait. In the surge it costs its 30.
- **Lost races are the workload's.** Some posts are withdrawn 0.4 s after they were sent, or 0.1 s at the smaller scale. When writes take longer, the two race, and the rest of the batch goes round again: 1,916 times in the starved surge, and never in the quiet one.

## A read, and a late watch

| median; p99, ms | quiet, steady | quiet, surge | starved, surge |
|---|--:|--:|--:|
| The barrier | 37; 210 | 51; 153 | 148; 296 |
| The matcher reaches it | 0; 91 | 8; 133 | 2; 478 |
| The store recalls a sleeper | 5; 44 | 27; 106 | 79; 465 |
| A late watch at the matcher, with a preview | 9; 105 | 87; 302 | 238; 819 |
| A stream of one that waits for its fill | 86; 209 | 200; 588 | 584; 1,524 |

**Reads queue behind nothing of their own.** They wait for the log, the matcher's lag and the store's, in a row. Once that comes to 0.5 s, the load generator's 1,000 connections are all taken, and the rest wait there.
That is the likely cause of a median of 1.6 s in another starved run, where a late watch, which has its own connection, took 0.5.

**Late watches lost their previews whenever fills had a backlog**, which is when they need them. They then took two trips through the log, each behind the crowd. Now eight may queue at a matcher even then.
In the starved surge at most 211 of 1,714 went without, so this mends the tail only. Its gain was not timed by itself.

## The door shut itself

Without keys, a connection that has waited a second is greedy, and [counts as a second writer](bug-keyless-flood.md). That cuts the allowed lag from 800 ms to 120, which is less than a busy machine's way through the log.
So once a surge's subscribes had waited, the posts were held on their behalf. That narrowed [the subscribes' window](door-windows.md), and they waited on. In the starved run there were seconds with no group behind, 7 cores of matching where 15 could be had, and 300 to 400 requests held.
That this rule was the cause there is inferred. The runs on real machines had a token.

`SurgeSharesTest`'s model shows it: two gateways, a log that takes 100 ms, a slower copy, and one second that the matcher cannot keep up with. The cells are refused subscribes without keys, of 325,000.

| the way to the matcher; what posts then take of it | 100 ms; 70% | 100 ms; 84% | 250 ms; 70% | 250 ms; 84% |
|---|--:|--:|--:|--:|
| Before, with one token | 0 | 168 | 0 | 14,102 |
| Before | 90,932 | 170,491 | 182,627 | 198,255 |
| Greedy subscribes count only while they owe a quarter of the debt | 62,761 | 132,157 | 182,627 | 138,962 |
| **They do not count while their windows hold them** | 0 | 1,690 | 26,702 | 49,329 |
| That, and a lone writer's usual posts go by the lag alone, up to 800 ms | 0 | 3,089 | 11,582 | 40,016 |
| The same up to 400 ms | 0 | 1,789 | 18,847 | 49,329 |

**It costs** a keyless cluster this: while a bulk load waits for its fills, results may be 0.8 s late, as they may with one token.

**Wrong guess.** I took the prices for the main cause, since they count a wait for a core as work. Going by the lag alone gained little, and let results be 2.5 s late when the matcher slowed to a third (`FairShareTest`). It was dropped.

## On an idle machine

The same command with seed 67, in turn, on 32 cores that ran nothing else. The later commit has these changes, and others to matchers and the store. No run had a refusal.

| ms | 4d1fd0d1 | 23ae85a7 |
|---|--:|--:|
| The gate | passed; failed | passed; **failed**; passed |
| p99 | 604; 2,476 | 201; 2,148; 669 |
| max | 1,386; 3,542 | 548; 3,474; 1,607 |
| CPU seconds | 549; 532 | 517; 528; 544 |
| of gateways | 142; 139 | 144; 138; 146 |
| of the log | 48; 48 | 44; 47; 47 |

The runs differ more than the commits do, so they show no gain.

## What stands in the way

- **The surge only just fits.** The idle machine's failure had 2% more CPU than its best run, and newcomers then waited 2 s at the door. On a starved host they waited 13 to 17 s at p99 before the change to the door. The one such run after it had 13 s too, and 274 refusals, so that change has shown its gain only in the model.
- **150 ms.** In the quiet surge a median change takes 158: about 55 to the acknowledgement, 63 to be matched, 12 to the gateway and 30 of linger. Ticks of 10 ms and no linger would save some 45, and cost cores that the surge does not leave.
- **A barrier waits for a whole entry.** A gateway could instead ask a majority of log nodes how far they have applied, since nothing is shown before a majority has. By these tables a read would take about 25 ms and not 46, and first results would gain as much.
  It was not built: it must hold through rejoins, forks and forced recoveries, and a mistake is a stale read.
- **Half the CPU.** Gateways took 120 of the 512 CPU seconds, and the log 43. In 10,274 samples of four gateways through steady seconds and surges, writing to sockets had 11.5%, and `progress_ms` fixes their number.
  The compilers and the collector had 4% each, and no method of ours had over 2.7% with the library calls under it. Nothing was trimmed, since no one change would save 1% of the cluster's time.
