# The collector's work between pauses

## The problem

In a profile of a gateway with 150,000 watches, on a cluster of 300 matchers, 14% of all samples were in G1's concurrent refinement. A gateway keeps one
long-lived slot for each watch and points it at each new result, so the same cards are dirtied many times between two pauses. Refinement scans a card each time.
Without it a pause scans each dirty card once.

## The trial

Eight machines of 4 cores held 40 million subscriptions, one million of them watched, and were offered 60,000 posts a second, which they did not hold. Every second machine
ran with `-XX:-G1UseConcRefinement -XX:+UseCompactObjectHeaders`. The figures are shares of each process's samples in 15 s.

| | refinement | pauses and marking | together |
|---|--:|--:|--:|
| four gateways, as shipped before | 8.6 to 13.4% | 3.0 to 3.9% | 11.9 to 17.3% |
| four gateways, without refinement | 0 | 4.3 to 7.4% | 4.3 to 7.4% |
| matchers, as shipped before | 0.6 to 1.4% | 0.5 to 3.2% | 1.3 to 4.1% |
| matchers, without refinement | 0 | 1.4 to 3.7% | 1.4 to 3.7% |

So a gateway saves about 8%, and a matcher neither gains nor loses. On one machine, with that flag alone, a gateway saved 5 to 6%, and its pauses in a surge were 20 to 40 ms.

## The choice

The launcher turns refinement off. Compact headers stay off, since this trial cannot tell what they gain alone. The parallel collector has no refinement either, but its full collections would stop a
node for longer than the 2 s that results may be late, so it was not tried.

## A gateway's young generation

In the market's surge a gateway's pauses passed the goal of 20 ms, so G1 shrank its young generation, and paused more often for the same survivors. `up` now gives gateways at least 40% of their heap as young, and lets the heap grow once collecting takes 1% of the time.
A gateway that is started by `node` alone gets neither. An idle gateway stays as small as it was. These are single runs of the one-machine `market` with a profiler, beside other work that took a third of the cores. The trial had 50%, and also [another door](door-windows.md), which let more of the surge in.

| both gateways, in the surge | before | after |
|---|--:|--:|
| The collector's threads, cores | 0.57 | 0.17 |
| Results a second | 120,000 | 220,000 |
