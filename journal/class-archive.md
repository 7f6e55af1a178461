# Starting from an archive of classes

## The problem

`up` starts 15 JVMs, and each unpacked and checked thousands of classes and read the options of 21 commands. `status` took about a second, for a call that takes `curl` 0.03 s.

All figures are from a shared and loaded AMD EPYC virtual machine with JDK 25.0.3. Those of clusters are single runs on five cores, and like runs differed by a tenth.

## Options

| | to make, CPU s | `status` with C1 alone, CPU s | verdict |
|---|--:|--:|---|
| no archive | | 0.94 to 1.34 | |
| from a list of classes | 7 | 0.83 to 1.01 | |
| with their lambdas | 11 | 0.86 to 0.92 | Kept: `up` took 55 CPU s, against 62 without the lambdas. |
| with constant pools, and `AOTClassLinking` | 10 | 0.68 to 0.93 | The pools' numbers hold for one build only. |
| the AOT cache, from a training run | | | Not tried. Each installation would have to run a cluster, on ports that nobody gave it. |

The list is kept in `build/classes.txt`. The launcher dumps to a file of its own, syncs it and renames it, so launchers may start together. The name holds a checksum of the JDK's release, and the file bears the jar's time.
It does so after a build and on `--version`. At first `up` did too, but 8 s of dumping made a first start slower than before.

A heap of 32 GB has no compressed pointers, so the JVM refuses the archive. `up` itself hit that on a large machine, and so no longer takes a node's share of memory. The archive adds about 4 MB to a small node's heap.

`Main` builds only the command that was named: building all was 20% of `status` and 7% of a cluster's start. `status` also compiles late and with C1 alone, since the compiler had half of its samples.

| | before | after |
|---|--:|--:|
| `status` on two cores, against a server of one file, s | 0.81 to 0.90 | 0.59 to 0.65; 0.42 to 0.57 with the shorter lists |
| its CPU s | 1.34 to 1.54 | 0.62 to 0.67 |
| `up` with no store, against 0.3.0, s | 13.6 | 11.9 |
| its CPU s | 63 | 51 |

## What did not help

I took loading for most of a start. With the archive, the compilers have 46% of it. The gateways are the last to listen, 3 s after the matchers, since they [warm up](gateway-warm-up.md) on purpose.

| `up` with no store | s | CPU s |
|---|--:|--:|
| as shipped | 11.9 | 51 |
| five times the thresholds of C1 | 11.9 | 52 |
| no huge pages | 12.4 | 55 |

A new cluster with three stores, given 3,000 writes a second with filters and removals from its first second, is still seconds late on five shared cores:

| | worst freshness, s | worst acknowledgement, s |
|---|--:|--:|
| as shipped | 4.4; 7.5 in a longer run | 1.5; 2.8 |
| compiler threads at a niceness of 7 | 5.7 | 1.2 |
| `Tier3DelayOn=1`, `Tier3DelayOff=0`, `Tier4LoadFeedback=1` | 4.2 | 2.2 |
| C1 alone | 11.2 | 0.5 |

C1 alone has no fast vector code, which the matchers need. Its acknowledgements suggest what profiles from a training run might give the log and the gateways.

## Compact object headers

At 2,000 posts a second on 10,000 subscriptions, the cluster took 2.01 cores with them and 2.02 without, compilers aside. Against a build with no archive, live heaps were 9% smaller in a matcher and a gateway, 4% in a router,
and no smaller in a log node or a store. They stay off until a large heap has been tried.
