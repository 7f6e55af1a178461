# One kind of leap, and one way to know of it

A restore leapt by the clock and a forced recovery by a distance, so they could land out of order, or twice in one place. Five places guessed at a
leap from the distance between two positions, which misses a short one and sees one in a long feed.

## Where a leap lands

| option | verdict |
|---|---|
| The clock, and at least 2^40 for a forced recovery | The feed is then days ahead of the clock, which is the old bug |
| The clock alone | Lands below a forced recovery that an earlier release made of a restored cluster |
| The clock, or the position plus the backup's age | An older backup leaps further than a newer one |
| **The clock plus 2^44, and further multiples only if the feed is past that** | Kept. Past eight forced recoveries of an earlier release, and the same from every disk and backup |

Entries under older rules are replayed as they were. A clock that is set before a leap which this disk never saw cannot be detected, since nothing is
left to compare it with.

## How a node knows

By the gaps in the plan alone. Each reply of the plan's protocol opens with them. Leaps of 0.1.0 left none, so the log enters them when it takes up
version 6 of the rules.

The distance had one real use: a gateway that is cut off from the log saw its matchers leap. A matcher now drops its gateways when it crosses a leap,
and opens each new channel by naming it. A gateway whose plan lacks that gap ignores the matcher. Putting the leap into the cluster's name on links
would have needed no message, but a gateway can learn that name from its writer before it has the plan, and the simulation would not have seen it.
