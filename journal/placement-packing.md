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
| a factor of 4 (then the default) | 8.9 | 0.013 |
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

## Neighbours together were the peak

We wanted the busiest matcher's worst 10 s to be half the best rival's. With whole runs of neighbours on a matcher it was 0.092 cores
against broadcast's 0.114, at 40 million subscriptions.

A breakdown by the second showed why. In the first second after a jump one matcher got 22,000 posts and made 170,000 probes and
740,000 insertions. It held the whole town, in eight or nine groups, and each group's boxes let nearly every hot post through. Splitting
and sending, which we had blamed, were about a tenth of the 10 s.

To try many jumps we used a fifth of the cluster under the whole hotspot: 60 matchers, 8 million subscriptions, 100 towns, 18,000 hot
posts a second, eight jumps, seed 1. The last four rows ran on busier cores, which raised their mean matcher from 0.014 to 0.016.

| | peak after a jump: mean, worst | fan-out | subscriptions moved |
|---|--:|--:|--:|
| runs of any length | 0.046, 0.058 | 9.0 | 11.0 million |
| neighbours count for nothing | 0.032, 0.040 | 10.5 | 4.0 million |
| neighbours count against a move | 0.033, 0.042 | 10.6 | 4.5 million |
| runs of at most 0.45 of a matcher | 0.038, 0.046 | 9.1 | 11.2 million |
| any length, but hot groups ignore neighbours | 0.047, 0.060 | 9.6 | 9.3 million |
| that, and at most 0.45 | 0.041, 0.048 | 9.8 | 8.6 million |
| that, and at most 0.3 | 0.040, 0.050 | 10.1 | 8.2 million |
| neighbours count for nothing, and rare words narrow sooner | 0.038, 0.045 | 9.3 | 5.6 million |

At full size, ignoring neighbours gave a peak of 0.038 and a fan-out of 16.1, so it met one goal by missing the other. Two things
were kept:

- **A cap on what a matcher has of one place**, as a share of all subscriptions (0.22%), since a hotspot hits a share of the people
  whatever the number of matchers. That is a third of a matcher among 300, and one piece among 30.
- **Rare words narrow sooner.** A box used to be sent again when its widest circle had halved. A short list is cheap to work out, so it
  now goes at the first step of about 16%. That took 11% off fan-out.

Together, and with a faster engine, they give 0.034 and 13.2. Broadcast gained from that engine too, and is at 0.068 on the same build
(0.075 on one a little earlier). The window also moved, from 100 to 200 s after loading to 180 to 370 s, so only the ratios compare:
0.81 then, 0.50 now. Seed 2 had been seen once before, in the run that ignored neighbours.

**A preference was not enough on 30 matchers.** A tenth of a matcher is there a whole town, which is split in place as it grows, and
no move is ever made for it. So towns are cut finer and scattered while they are still small. A first version looked only at adjacent
groups, and dealt every other piece of a town to the same lightest matcher: ten probes a post, as before. It now counts all that a
matcher has near the group. With 10 million subscriptions, balance after a jump is 1.21 to 1.28 with no move needed; with 4 million
and neither rule it had been 1.65 to 2.05. The price is more groups to probe: at 4 million the first version raised the mean matcher
from 0.020 to 0.025 cores and fan-out from 5.5 to 7.1. At 40 million the number of groups is about what size calls for anyway.

## Where it falls short

- **Reacting gains little at 300 matchers.** The frozen partition's peak outside the surge is 0.041 against 0.034, and one area a
  matcher has 0.047. Lanes and scattering do the work. With 8 matchers, a fixed cut by area was slightly better than we are.
- **Fan-out is above 15 for the first three minutes after a load.** It follows the insertions a post makes, which fall as 1/age. On
  paper most of it comes from subscriptions whose words are all rare: their circles span states, so each is a separate matcher to
  reach, wherever its pin is. Placing those by word, above all cuts by area, might save a third. It needs the words' frequencies
  before the first cut, and so a change to admission and to the stored plan. It was not built.
- **Balance by CPU time passes 1.25** in 3 to 25% of windows on real processes, mostly where counted work does not. The spells come
  90 s apart, so we take them for compaction, but did not profile them. That is not in the model, and no move would help.
- **The rig is tight.** Eight matchers share two cores so as to be the bottleneck. Two earlier runs, not in the manual, failed the gate
  on refusals when posts stepped up after loading and filled the matchers' cores. A steady run with a band of 12% and a wait of 2 s
  made 2 moves in ten minutes; the band is now 15%, and a mild overload must last 8 s. The two runs with a held planner, and the
  simulator's rows for 30 matchers and for 11,400 groups, came before splits were limited to one at a time.
- **The held planner** needs over 20 matchers to reach ten times the mean, and here they had six cores. When work reached them, they
  filled those cores for 20 to 55 s and fell behind, and the planner waited. Warming them first shortened it, so we suspect the compilers.
