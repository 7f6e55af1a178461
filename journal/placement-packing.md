# Placement: packing

Simulator figures are single runs on a shared 32-core machine. [docs/placement.md](../docs/placement.md) has the commands.

## The problem

Equal loads want groups dealt freely, low fan-out wants neighbours together, and every move costs bytes and CPU time. The plan must
also grow from nothing while 40 million subscriptions arrive at 200,000 a second.

## What was built

Largest-first packing from scratch would move nearly everything each time, so it was not built. An overloaded matcher instead makes,
one after another, the move that lowers the sum of squared loads the most for its size, times 4 for each neighbour joined. A matcher
with far too much thereby hands whole runs of neighbours to one empty matcher after another.

**Split early.** A group is split at a quarter of a matcher's *current* share, so the plan has its shape while groups hold hundreds of
subscriptions. At full size, 1,560 of the load's 1,620 moves were over in its first 20 s.

| 300 matchers, 2 million subscriptions | fan-out | busiest in its worst 10 s, cores |
|---|--:|--:|
| neighbours count for nothing | 9.9 | 0.016 |
| a factor of 4 (the default) | 8.9 | 0.013 |
| one fixed area for each matcher | 8.1 | 0.559 |

The preference gains a tenth, less than we expected. At 40 million the gap to one area a matcher is wider: 17.8 against 13.1.

## What failed

- **Stuck at 1.5 times the mean.** With equal groups of a fifth of a matcher, nothing fitted anywhere. A matcher over the band now may
  overfill another, which passes load on, and failing that chips a group into smaller pieces.
- **Balancing on partial reports.** After a general restart the first matchers to report seemed to have all the load. Nothing is
  balanced now until every group has an estimate.
- **350 moves as a real run ended.** Forecasts fell at different moments, so some matchers looked idle. Matchers are now judged against
  the highest mean of the last 6 to 12 s.
- **Waiting out the lag twice.** On a starved machine a matcher was 20 s behind, and each split had to become durable before its pieces
  could move: 77 s to spread. Pieces may now start to move at once. A quiet machine then took 35 to 40 s, but both things changed.
- **Separate routers at any price.** With 3 matchers and 2 routers, one matcher held every group. That rule now gives way to balance.

## Where it falls short

We wanted the busiest matcher's worst 10 s to be half the best rival's. With 2 million subscriptions it is under a quarter. With 40
million it is 0.092 cores against broadcast's 0.114; the first version had 0.231 against 0.186, on another seed and an older engine.

The peak is the jump of the hotspot, which adds about 0.6 s of CPU time to one matcher within 3 s: a town's old subscriptions all
refill at once, and then the matcher pays to split and send them. A planner that reacts cannot remove the first part. The next thing
to try is to stripe each middling town over a few matchers beforehand, and to pay for it in fan-out. The simulator also charges
147 ns for receiving a post, where real processes were fitted at 741 ns; at 60,000 posts a second the difference would add about
0.036 cores to broadcast.
