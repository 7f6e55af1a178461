# A cold cluster is late

## The problem

A new cluster with two stores, given 3,000 writes a second with filters and removals from its first second, was 2 to 8 s late. Compiling was suspected, and never profiled.

With all 15 nodes profiled on about three cores' worth of a shared AMD EPYC, the compilers had half of all processor time for the first minute, and the optimising one most of that.
Each loop ran for 8% of the time and waited for a core for 75%. The log, routers and stores kept up all the same. **The matchers did not**: each needed 0.3 s of processor time for its first 200 records,
45% of its samples were in the interpreter, and 40% in the engine. We had expected the gateways' puts and the stores' searches.

On a crowded machine the [warm-up of the vector scans](cold-vector-code.md) also gave up, after 5 s by the clock, so the scans ran slowly under load.

## Options

Single runs on those cores, with the checker beside the nodes:

| | worst freshness, s | worst acknowledgement, s |
|---|--:|--:|
| as it was | 12.7; 16.9 under the profiler | 2.0; 5.4 |
| the JDK's AOT cache with method profiles, one for each role that can have it | 12.1 | 1.8 |
| the optimising compiler alone at a niceness of 10 | 6.8 | 1.4 |
| all that was kept | 5.6 | 2.2 |

**The AOT cache cannot help the matchers.** JDK 25.0.3 links no classes ahead when an incubator module is present, and the Vector API is one. The other roles' own threads took about a quarter less,
and their compilers as much more, earlier. The four caches had 200 MB, and took a run of a cluster and 13 s more to make. So there is none.

What was kept, not timed apart:

- Under `up`, each node lowers its optimising compiler by 7 once its own warm-up is over. An [earlier try](class-archive.md) lowered the quick compiler too, which is the one that a cold loop waits for. A node with a machine of its own keeps both as they are.
- A matcher applies a made-up feed to a spare engine, for about 0.25 s of its own thread.
- A method that loops is compiled from its second call, not its hundredth. A matcher that falls behind takes longer steps, and so makes fewer calls.
- The scans' warm-up counts its own processor time, and rests for as long as it runs.
- A gateway's parser rehearses puts, withdrawals and filters. In a new cluster on loopback it warms up only briefly, since the full warm-up is for a return under load.

## Numbers

Three alternating runs on a quiet machine of the same kind, with the nodes and the checker held to some cores. The later build also has [shorter ticks](ticks-follow-load.md).

| | before | after |
|---|---|---|
| nine cores, worst freshness, s | 3.73, 1.47, 0.50 | 0.46, 1.39, 0.53 |
| its p99 | 2.41, 0.67, 0.30 | 0.22, 0.39, 0.25 |
| four cores, worst freshness | 8.1, 6.1, 7.3 | 5.5, 4.8, 4.7 |
| its median | 0.85, 0.97, 1.69 | 0.15, 0.31, 0.45 |
| `up --stores 0` on two cores, s until ready | 28.6, 23.8, 24.7 | 23.5, 22.0, 21.3 |

**On four cores a new cluster is still late**, and `up` is far from half its time. Fifteen JVMs there need more processor time in their first seconds than there is.
Later, with fair shares among writers, one run on the crowded cores was 5.6 s late and had 38 subscribes refused. The runs on nine cores were not repeated.
