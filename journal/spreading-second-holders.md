# With a store, no two matchers share much

## The problem

At full size two of 18 matchers shared 96 of 1,062 groups, where chance gives 7. The first groups were dealt to the first and second matcher, the third and fourth, and so on. A split leaves its pieces where they stand, and moves follow their neighbours.

Without a store, fixed pairs are right: few double losses lose anything. With a store nothing is lost, and only the time to rebuild counts. It is better that most double losses cost a little than that a few cost minutes.

## What was built

1. The first cut goes to all pairs alike.
2. A pair that shares too much gives a copy to a matcher that shares little with the one that stays (`Pairs`).
3. Moves for balance and repairs avoid making such a pair, unless they are urgent.

Too much is twice an even part, but at least an eighth of a mean matcher and 50,000 subscriptions. An even part alone would leave each pair one or two groups among hundreds of matchers, and neighbours that stand together keep the fan-out low.
With less than twice, three matchers could not be given unequal shares.

## Figures

`PairsTest` runs the real planner on make-believe matchers, with a million subscriptions for each. All begin in one group, and a tenth of them are ten times as busy.

| the most that a pair shares | 6 matchers | 18 matchers |
|---|--:|--:|
| Before | 3,390,000 | 3,975,000 |
| Single moves that keep both loads near their shares | 2,155,000 | 2,495,000 |
| **Trades**, in which a group of like weight may go the other way | 780,000 | 250,000 |

The trades ended within 1 and 3 minutes, with 143 and 789 moves in all where there had been 85 and 540, and the busiest matcher had 1.06 and 1.04 times the mean. Nothing moved in the next seven minutes.

I had expected single moves to do. But after a few the sender is light and every receiver full, and nothing flows back.

On real processes, with six matchers and about 100 groups, the commonest pair had 9 or 10 where it had 31.

## What it costs

Any two matchers now have some group in common. The fan-out should rise, since fewer neighbours have the same second holder. That was not measured. A cluster that is upgraded moves copies until its pairs are parted, paid for from spare time like other moves.
