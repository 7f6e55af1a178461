# Placement: sorting a surge that is still watching

## The problem

On thirty matchers, every wait over 0.75 s came 65 to 90 s after the surge, and the longest was 2.9 s ([the run](thirty-matchers-and-eight-machines.md)). The planner was sorting the lanes.
A split or a merge pauses its groups on every copy, and each of their watches is then asked for again. The planner did not know what was watched. It closed all lanes at once, with
300,000 watches, and let two groups of 60,000 merge.

It also sorted when that gained nothing. With one crowd, fan-out is the same whether it is sorted or not.

## Options

| | |
|---|---|
| Leave a lane alone while most of it is watched | Five crowds that keep watching would triple fan-out for good. Not built |
| One step at a time | It does not bound the step, and the step of 120,000 was the likely worst. Hundreds of steps would also not fit into five minutes. Not built |
| Sort once the lanes' waste adds up to the price of sorting | One crowd would still be sorted some day, for next to nothing. Not built |
| Let watches survive a split or a merge on the matcher | It would remove the cost of asking again, but not the pause, and it changes both ends of delivery. Not built |
| **Sort only lanes that are sent much, in steps that are bounded by their watches** | Built |

- Matchers report each copy's watches, and a watch counts as one more subscription in the price of any move.
- The lanes are closed only after a minute in which they were sent 5% of all that groups were sent.
- They are closed a few groups at a time, all at one position. The plan shows a closing that has begun, so a planner that takes over finishes it.
- A group of the annex takes in no more once 10,000 of it are watched, and is split. The steps under way have at most 10,000 watched for each gateway.

The 10,000 is a judgement from that one run: a merge then pauses at most 20,000, a sixth of what it could before. A lane's own first split pauses all that the lane has, which is 20,000 on thirty matchers.

## Results

These are single runs in the simulator, with 100 matchers and the commands of [the manual](../docs/placement.md#surges). Nothing is watched there.

| | fan-out at 300 s: before, now | without the crowds, or shuffled | moves after the first 30 s: before, now |
|---|--:|--:|--:|
| one crowd of 300,000 | 6.7, 6.7 | 6.7 | 345, **18** |
| five crowds of 100,000 | 6.9, 6.9 | 6.7 | 512, 530 |
| 3 million sorted by location | 8.3, 8.3 | 6.6 | 1,230, 1,111 |

One crowd now causes no split and no merge, where it caused 186. **The import stands at about 1.26 times the shuffled case, in both builds, where the aim is 1.25.** It ends with 1,102 groups against 782.
I guessed that the cause was regions that are loaded first, and so cut while a matcher's share is still small. But merging more eagerly, down to 1,035 groups, left fan-out at 8.3, and was taken back.
The other guess stands: a large town is in both trees.

On the make-believe cluster of `AnnexingTest`, 300,000 watched in five towns were sorted 114 s after their surge. No step paused more than 20,000, and no change more than 80,000.
The wait that this gives on real machines is not measured.

No seed of the simulation that I looked at had ever closed the lanes, since its crowds leave within 4 s. `SortingTest` now has crowds that stay and watch, and a cut by keyword.

## An allowance for each surge

The log dealt at most a million newcomers into lanes, and regained 500 a second, so the seventh surge in half an hour fell on two matchers.

| | |
|---|---|
| Delete the allowance | By the rule's arithmetic, over half of a sorted import of 40 million would go into lanes. Sorting 728,000 takes a minute. Not built |
| Regain it faster | An import that is slower than the new rate would be dealt whole. Not built |
| Restore it when the lanes are closed | Lanes with one crowd are now never closed. Not built |
| **Restore it when no group has had an excess for some seconds** | Built, as version 5 of the feed's rules |

The excess is one more count that halves twice a second, so it is gone about 8 s after a surge of 30,000 a second. An import seldom pauses for so long, and is bounded as before.
The count is added at the first entry of version 5, so older entries give the ticks that they always did.
