# A gateway that comes back cold

## The problem

On six machines the loss of a gateway had come within 2 s for streams and 1 s for writes ([large-runs.md](large-runs.md)). Two later runs
on other machines did not repeat that. About 4 s after the gateway's restart, writes waited 1.2 and 2.7 s, and open streams 1.9 and 3.9 s.

A client sends half of its load to a gateway the moment that `/readyz` says yes. A profile of the first 9 s of a restarted gateway showed no one
cause. Of about 600 samples, the batch parser had 78, delivery 68, the JDK's AES-GCM on the links between nodes 57, and HTTP 52.

## Options

| option | verdict |
|---|---|
| Run the parser and the cipher hot before listening | Kept. It adds about 1.6 s to a start on two cores. |
| Rehearse whole requests against itself | Not built. It would reach most of the rest, but needs a token, trust in its own certificate, and writes that store nothing. |
| The JDK's ahead-of-time cache, with profiles | Not built. It needs a training run for each JDK that the package may meet. |
| The cipher's warm-up for routers too | Dropped. A router's restart on one core kept streams under 200 ms with it and without. |

## Numbers

The slowest acknowledgement after each return, in ms. On one machine the gateway had two cores, and the load was 20,000 posts a second on
200,000 subscriptions. On six, one run had eight power cuts, with the two builds taking turns (`reports/gateway-loss-4`).

| | cold | warmed |
|---|--:|--:|
| one machine, first runs | 1,438, 1,381, 1,267 under the profiler; 1,341, 817, 2,132 | 262, 529, 918 |
| the same half an hour later, on a slower host | 3,299, 3,759, 2,238 | 1,909, 4,501, 1,692; 3,103, 2,459, 886 |
| six machines | 2,370, 2,716, 2,339, 2,531 | under 400, 1,352, 2,272, 940 |
| six machines, worst freshness on open streams | 3,748, 3,729, 4,735, 4,436 | under 700, 2,058, 3,513, 1,313 |

I took the first row for a cure, and it is not one. It helps, by about half on six machines, and the second row is within the noise. In another run on six machines, with
the warm-up and more load, four returns took 1,671 to 2,917 ms.

## What is left

**The takeover is now the larger part.** In `gateway-loss-4` the eight cuts held open streams for 1,449, 2,431, 1,852, 7,308, 4,706, 4,491, 3,851 and
9,172 ms, and writes for up to 3,215 ms. The generator was not at its limit. Its gateways used twice the processor time a second of those in `gateway-loss-3`.

The likely cause, not profiled: streams do not move back, so when the gateways are cut in turn, all streams move at once, to a gateway that is half a minute
old and shares four cores with a matcher. Nothing there puts the changes of open streams ahead of newcomers' first results on the links from the matchers.
A budget for first results across all of a gateway's streams is the next thing to try; today each stream has only its own window.

[gateway-takeover.md](gateway-takeover.md) has what came of that. It also replaced the cipher's warm-up, and built a rehearsal after all.
