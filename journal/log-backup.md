# Backup and restore

## The problem

The only backup was a copy of the nodes' folders. A cluster started on such a copy gave out the lost positions again. A watcher that
resumed at position 9,000 then waited until the new feed got there, and skipped every post on the way. Copies of a running
cluster's folders also do not fit together: a group may move between the moments at which two matchers are copied, and the log may
be trimmed past a checkpoint before its own turn comes.

## How the data is taken

| Option | Verdict |
|---|---|
| Copy each folder on its machine, matchers first | Not built. It needs a paused planner, a pin on the feed, and an order across machines, and it stores each group twice |
| Have all matchers checkpoint at one position, by a record in the feed | Not built. All matchers would stop for their snapshots at once, and every role would need a new step |
| **Fetch each group as a matcher would, and follow the feed as a log node would** | Kept. No server changed |

A copy is a snapshot plus the feed after it, so the snapshots need not be of one moment. The backup is done when the feed that it holds
leads on from a snapshot of every group in the plan at that feed's end. A group that splits meanwhile is simply fetched again as its
children. The backup keeps the ticks that the log trims, so it pins nothing. If it falls behind the trimming, it fetches the older groups again.

Each group's files carry a serial of their own in their names, so a restore only copies files. The price is that a post in the results of two groups is
stored twice, until the matcher's first compaction.

## How positions stay unique

A forced recovery leaps by 2^40 from where it stands. For a restore that is wrong: two restores of one backup would land on the same position.

| Option | Verdict |
|---|---|
| Count restores in the backup's folder | Fails with a copy of the folder, a read-only one, or two backups of one cluster |
| A random multiple of 2^40 | There are 8,192 below 2^53, so two restores meet once in 8,192 times, and half of the time the later one is lower |
| The operator names the highest position seen | Nobody knows it after a disaster |
| **The time of day, at 2,048 positions a millisecond** | Kept. No feed is that fast, so a later restore is past every earlier history. It lasts until 2164 |

So two restores a minute apart are only 2^27 apart, and `Tick.isLeap`, which goes by distance, cannot see that. What can is the gap that each leap writes into the plan:
`Losses.isLost` is exact.

We first meant `restore` to write the leap. But three machines would each pick their own time. Restoring one log node and letting the others join it would acknowledge
writes on one disk for as long as they copy. So the backup's state only stands at a point of the consensus log that no real log has, and **whichever entry comes first
makes the leap**, by the leader's time in it. Even a restored folder that is copied before its first start gets positions of its own.

That point is past the beginning of the new log on purpose. At the beginning, a node with an empty folder would have replayed the log from nothing, and two such nodes would have outvoted the restored one.

The same record takes all addresses out of the plan. Otherwise a rehearsal with the same keys would have had its gateways read from the live cluster's matchers until the planner noticed.

## What is left

A forced recovery goes up to 2^41 ahead, which is 12.4 days of this clock. A restore of a backup from before it, within those days, gets lower positions than
clients have seen. That was cured later: [every leap goes by the clock](leaps-by-the-clock.md).

`BackupIT` takes a backup while groups split and move and the log keeps only 200 kB. It restores it twice, once beside the running original and once with a log node and a matcher left out, and holds
every result to brute force.
