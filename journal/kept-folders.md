# A node keeps its folder from before a forced recovery

**Problem.** A recovery from a stale log disk was taken back when a better disk turned up, and all 50 subscriptions were lost ([log-recover-command](log-recover-command.md)). The better disk's feed
was trimmed to the matchers' checkpoints of that time, and the matchers had replaced those since. The manual had the operator copy every matcher's folder first.

## What is kept

Only the last option was built. The others lost on paper, so there are no numbers for them.

| Option | Outcome |
|---|---|
| Each group's last checkpoint from before the leap, as a copy that is out of service | Lost, though it was the plan. Every rule that drops a copy would need an exception: moves, splits, merges, give-ups and strays. Compaction would have to keep the posts, with their index in the heap. Both histories use the same group ids |
| A list of the files at the leap, whose deletion then becomes a rename | Lost. Two recoveries share files, so they need counts, and two histories give one name to different files. The list can be damaged, and a full disk may refuse it |
| A copy of the folder | Lost. It doubles the disk at once, and holds up the recovery |
| **A hard link to each file** | Chosen. Files are written once, so the links are the folder as a crash would have left it, and a start already handles that. The matcher's rules know nothing of it, and any role with such files can use it |

No file is deleted or replaced between the first sign of a leap and the links. That sign can be a tick, since a route may cross the leap before the plan arrives.

## Going back

A history is named by where its leap landed. Leaps follow the clock, so the one that takes a recovery back passes over it. At its start a node takes the kept folder of the latest history that the log has not
passed over, after keeping the present one, so that taking back can be taken back. A running node stops at such a leap anyway, since its plan is lost.

It does not go back merely because the log lacks its leap. That is also how old log disks look when they were started by mistake, and the folder is then the witness that keeps them from taking writes.

My first draft stayed on the present files if nothing had been kept. A matcher that was empty at the leap then held the lost history's checkpoints for good, under ids that the plan had yet to give out. It now goes back to an empty folder.

## Letting go

| Option | Outcome |
|---|---|
| When all log nodes have rejoined | Lost. They rejoin on empty disks within minutes, and the better disk turns up the next day |
| After some days, or when the disk is tight | Lost. Either erases by itself what may be the only state of a history |
| A command, through the plan | Not built. It would save a loop over the machines, for a step, a field of the plan and a call |
| **The operator deletes `files/kept-*`** | Chosen, as for an outvoted feed. A matcher that is short of disk names the files in `problems` |

**Cost.** Each recovery holds at most what the folder took at that moment, and nothing at first. A start on a folder that has seen a leap fetches the plan twice. The file system needs hard links.

**Tests.** `TakingBackTest`, with a power cut at each change of the disk, and `TakingBackIT` on real processes.
