# Restores and forced recoveries in the simulation

The seeds' checker follows one feed with dense positions, so it cannot go back. `RecoveriesTest` has a checker of its own, which keeps the acknowledged writes of every history and finds the right one by an answer's position.
It uses the same cluster, with its two planners and two gateways, and real backups by `FeedBackup` and `GroupBackup`. Each seed has five leaps, from any earlier backup or image of the log's disks. In a forced recovery every other node runs on,
sleeps or restarts. Clients keep their results and resume with them. The old seeds draw what they drew before.

## What it catches

Each fix was taken out by itself, and seeds 1 to 12 were run. All of them pass with the fixes.

| fix taken out | seeds that fail | how the first does |
|---|---|---|
| [A planner that takes over admits itself](bug-restored-planners-duel.md) | 8 | groups never have a live copy |
| [A forced recovery leaps by the clock](bug-second-without-reuses-positions.md) | 8 | the leap is not past the last history |
| [A restore leaps by the same clock](bug-restore-after-forced.md) | 4 | the same |
| [Any later gap voids `known_at`](bug-restore-known-at.md) | 8 | `progress` confirms lost posts |
| [The plan's gap voids it, and is a stream's least position](bug-without-known-at.md) | 12 | a result of the wrong history |
| [Ids of a lost lane have a group](bug-restore-later-lane.md) | 12 | a read is unavailable |
| [Only ids in a gap are lost](bug-gone-after-restore.md) | 12 | an unsubscribed id is called lost |
| [A gateway ignores a matcher that is past a leap which it lacks](leaps-by-the-clock.md) | 4 | `progress` confirms lost posts |

It found five bugs itself: [a lost plan held a matcher](bug-lost-plan-holds-matcher.md), [a router kept lost boxes](bug-lost-narrowing.md), and [three more](bug-lost-history-leftovers.md).

## What it leaves out

The feed is never trimmed, no write is under way at a backup, and there are no other faults. Consensus is the model, and links name no cluster, so a restore restarts every node.
