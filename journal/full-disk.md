# A matcher's disk, filled by garbage

## The problem

Seed 6106, alone of the first 10,000, overflowed a matcher's disk, and with that check taken out the cluster never healed. The matcher had restarted with
checkpoints from before a hoard left, and replayed that hoard and the next. Reading the code, and then `FullDiskTest`, gave five causes, of which the seed showed only some.

| cause | what happened | cure |
|---|---|---|
| Checkpoints and compaction went by the clock | A replay stores many periods' bodies in a second | A period also ends by bytes stored. When more is unsettled than is spare, the feed is held until all is settled |
| An inexact copy could not be checkpointed | A replay beside a live twin is inexact to its end, so its old checkpoint kept a hoard that had left, and nothing after it could go | The checkpoint holds the position from which the copy is exact. Such a checkpoint is taken only when the disk demands it |
| Compaction spared everything after one floor | One copy that was behind, unloaded, half of a merge or being rebuilt kept the garbage of all the others | Each copy claims only the span from its checkpoint to its position, and a rebuild only what its engines name |
| Files were sealed at 8 MB on any disk | A file larger than a third of the free space could never be rewritten | A file takes at most 1/64 of the disk |
| With no free byte, nothing can be replaced | Checkpoints waited for bodies, and compaction for checkpoints | A ballast file. If its space is taken too, the copies fall back to their checkpoints, which frees all that a replay brings back |

The first guess, in [room](room.md), was the first and last rows only. Pacing alone would have done nothing for the seed's replay, since an inexact copy had no checkpoint to pace.

## Options that lost

| option | why not |
|---|---|
| Drop a copy that its twin has, and fetch it later | The group has one copy meanwhile, so a full disk and a lost one together would lose it |
| Have compaction ask every engine what it names | It needs no checkpoints, but holds the loop for a pass over all subscriptions, and an old checkpoint still keeps its hoard. Only rebuilds do it |
| Close the routes to wait, as a slow disk did | Routers then drop the summaries' source, and a route that closes in the step that retires its group would miss the retirement. `RouteClient` now just takes no step, and the closing is gone |
| Falling back, with no ballast | Built first. A test filled the disk while its one file was mostly garbage: the matcher fell back five times and freed nothing |
| Let a round of compaction spend what it has just freed | Built and taken out. Deletions are not yet done when the next file is written, so the round gave up |

## What was run

The first eight cases of `FullDiskTest` all fail before the change, each because the matcher never gets its copies live and durable again. Three of them passed on the old code at first,
since the bodies were still in memory. They now end with a split, which takes everything to the disk.

A change shifts every seed's history, so seed 6106 proves nothing now. The seeds were run with a hoarder on each, on smaller disks. That alone showed nothing: the old code passed 80 seeds
on 1 MB and 100 on 320 KB, since gateways admit less to a smaller disk. What fills a disk is turnover, so the hoard was made to leave every 600 ms on average, and come again.

| disk, and the hoard leaves every | before | after |
|---|--:|--:|
| 1 MB, 600 ms | 13 of 100 seeds overflowed | 0 of 150 |
| 512 KB, 400 ms | not run | 0 of 200 |

`BackupIT` then found that the ballast's name broke `nearwatch backup`, which opens a store in a folder that several groups share.

## A second kind: results that did not fit

With all that, seed 8425 overflowed at `e929811`, alone of 10,000. The guess was a step too large for the spare space. The trace showed sweep after sweep that freed nothing: the groups of a matcher that
had been away named over 2,100 KB on a disk of 2,097. Gateways divide a matcher's need among its groups by their shares of the heap, so they had not foreseen its disk. No pacing can get a replay past such a position.

- **No file is begun that would not fit**, so a matcher's own writes cannot fill a disk. That made the simulation's check of overflows hold by construction, until it was
  mended as told below. `FullDiskTest` also requires that no write of bodies was put off.
- **The matcher fetches its groups anew**, in a race with its own copies, and drops an old copy only when the new one is durable. So no group has fewer copies at any time.
- **A retired copy is dropped** once all groups born after its position are durable here or safe elsewhere. Without that, a parent from before a split kept its hoard for ever.

To provoke it, a matcher that was down came back to a disk of 500 KB in place of 2 MB, for good, so that its groups needed up to several times its disk. Of 120 seeds:

| with | did not heal |
|---|--:|
| only the check before each write. The hope was that the planner would relieve the matcher | 9 |
| and fetching anew | 5 |
| and dropping retired copies | 3 |

## The check, and admission

A review found that the simulation's check could no longer fail, and that the cause of seed 8425 was still there. Reading the gateway showed a wider gap than the
division by heap shares: a matcher that was down had no limit for its disk at all, and one that was behind was judged by what it had so far.

- **The check.** A seed now fails if a matcher holds back new bodies, a checkpoint or a mark for want of space while no fault has filled its disk. That is stricter than it first was,
  since bodies are held back with five files' space still free. Fetches and compaction may wait, as they always could.
- **Admission.** A status gives each live copy's share of the disk, and gateways hold every matcher, up or down, to the sum over its groups, as they do for heaps.
  The share goes by the bodies that the copy's checkpoint names, of which at most 512 are looked up. `RoomGateTest` has the case.

| option that was not built | why not |
|---|---|
| Divide by heap shares, and only add the limit | A subscription with a long body takes no more heap than another |
| A census by checkpoint | It is exact, but takes a second pass over every list, and is as old as the last compaction |
| Keep subscribes charged while a matcher is away | Subscriptions that come and go would stop all subscribes, with the disks empty |

The check first failed for a fault of the simulation's own. A disk that was replaced, or that a fault had filled, had 1 TB for up to 100 ms before it was cut to 2 MB again.
These runs are of the seeds that have a small disk, all with the new admission:

| simulation | failed | why |
|---|--:|---|
| as it was | 30 of 271 | In the 16 that were traced, the matcher had measured the 1 TB, and kept 40 MB free on a disk of 2 MB |
| with those refusals excused | 2 of 1,127 | The matcher wrote 2,673 and 2,105 KB in that moment, and the disk was then cut to 2,097 |
| with the disk at 2 MB throughout, and nothing excused | 0 of 1,265 | These are all such seeds of the first 10,000 |

The seeds do not show what the new admission gains by itself. With a hoarder and a disk of 1 MB on each of seeds 20001 to 20250, none overflowed, with the new limit or without it.
So the moment of 1 TB may have had a part in seed 8425 too. Only `RoomGateTest` fails without the limit.

A save of an old copy used to give way only to a fetch that had finished. It now also gives way while the fetched checkpoint is being written, so a restart cannot prefer the old copy.

## Left open

- The three seeds whose disk was cut to a quarter for good. Admission cannot foresee that, and they were not run again. In two, the space kept for replacing copies (three files, 24 KB on that disk) ran out before any old copy could go. In the third, 21 groups had no live copy elsewhere to fetch.
  Fetching first the groups whose old copies name the most would help the two. At full size the space is 24 MB, which is about one group.
- Of those 250 stress seeds, 20029 did not heal, with the new limit or without it. Rot had destroyed all copies of a group, and a matcher kept one file of 159 KB, ten times the usual size,
  probably for its broken copy. A matcher works in six times its largest file, so with 85% of its disk free it had nothing spare. It checkpointed every copy after each step and fell behind,
  and the lost group was not given up. Reserving the largest file once, and the usual size five times, should cure it. At full size it would take a file of a sixth of the free space.
- A matcher's disk is divided among its copies by their last checkpoints. What one group has gained since is spread over all of them, for up to a period.
- A matcher whose disk was failing when it was last heard, or has under half of the mean room, counts as lost and limits nothing.
- The feed mark vouches for an inexact checkpoint's position, and not for the later one at which it becomes exact. That matters only if two log disks forget writes between the two.
