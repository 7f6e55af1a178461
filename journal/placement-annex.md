# Placement: sorting past surges

## The problem

A subscription's id names its lane, and it stayed there for life. One crowd does little harm, since its radii soon shrink to the town. But a lane that holds two towns
has, for each word, one box that spans both, and so has every other lane. An import sorted by place is dealt like a series of crowds, and doubled fan-out for good.

## Options

| | |
|---|---|
| Deal less of an import, by a new rule of admission | It cannot tell an import from five crowds in a row, mends no stored cluster, and needs a new version of the log's rules. Not built |
| Cut each lane by area | Five crowds in 96 lanes make 480 groups, and the next five as many again. An import's towns stay in many lanes. Not built |
| Merge each dealt piece into its home group | Nobody can prove from the plan that a piece is empty, so every lane must be cut at every home leaf, and every home group rebuilt after every surge. Not built |
| **A second tree, the annex** | Built. It touches no home group. Its price is that a town may be in two trees |

Two things made it small. The lanes are closed by an ordinary split, by position, so a key's group in one plan is still an ancestor of its group in the next. Simply
declaring a lane closed would have let a gateway with an old plan ask a living group for a subscription that it never had. And any two groups of the annex may merge.
Matchers, routers and gateways already went by the step and not by the tree, so none of them changed.

## Results

Fan-out in the simulator: 100 matchers, 100 ms ticks, and a churn of 250 a second, since full churn adds the same to both sides and flatters the ratio. Single runs.

| | before sorting began | at 300 s | the shuffled or crowdless case then | ratio |
|---|--:|--:|--:|--:|
| 3 million sorted by place, 728,000 dealt, 20,000 posts a second | 35.8 | 8.3 | 6.7 | 1.24 |
| 1.5 million, and five crowds of 100,000, 10,000 posts a second | 20.7 | 6.9 | 6.7 | 1.03 |

With no sorting, and full churn, the import stayed at 37.4 against 17.1. The sorting took about 50 s. It made 1,260 moves for the import and 490 for the crowds, and
the busiest matcher used 0.048 cores meanwhile, against 0.023 before. The import's margin is thin. What remains is probably the towns that are in both trees: it has 1,070 groups against 782.

On six real matchers, with 60,000 subscriptions and three crowds of 5,000, all of them watched, the lanes were closed and sorted under load and the gate passed.

At 300 matchers and 40 million, sorting one crowd of 300,000 took the busiest matcher to 0.050 cores for 10 s. That is more than the surge itself, 0.030, though less than a jump of the hotspot.
The merges gather on a few matchers. One crowd gains little by being sorted, so pricing the sorting against the lanes' probes is the next thing to try. That was [done later](placement-watches.md).

## What failed

- **The lanes were never closed** in the first run. They waited for the end of *crowding*, which counted leavers too. Churn takes the oldest first, and a hand of 512 leaves
  together. That had also been holding up all tuning for 30 s at a time.
- **Then they were closed in mid-surge**, because a lane's size is reported before its crowding. They now wait until they have stopped growing.
- **A sorted import was not spread for its first 30 s**, as a surge is not, and one matcher got 489,000 against a mean of 60,000. If the home groups have grown by a tenth since
  the crowding began, it is not a surge. The most on one matcher when the load ended fell to 218,000.
