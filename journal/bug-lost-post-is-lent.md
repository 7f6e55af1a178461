# After a rollback, a matcher lent a lost post for a position that was used again

**Found by** a model reading the code.

**How it showed.** In a simulation, all folders but one matcher's went back to old images, and the log gave 200 positions out again and trimmed them. The holder then lost its files of bodies. The other matcher returned and lent its own,
and a subscription to "bike" showed a lost post about a desk. A matcher that ran on, cut off from the log, did the same.

**Cause.** A body is known by its position alone. A folder whose checksums had all been trimmed passed its check, since nothing contradicted it. And by reading: bodies past the last checksum were distrusted only by a replay, and only until the
next start, while reads and loans took them.

**Fix.** The log keeps its [runs](runs-of-the-log.md) for good, so they now come with the plan, and a matcher notes them in the file `provenance`.

| When | What happens |
|---|---|
| At a start | Each file is cut off where the folder stops being vouched for: at its last checksum, or where its runs part from the log's if that is trimmed. The cut is noted, so it outlasts later checksums. The set of doubted files is gone |
| At a loan | The lender names its last run, and the borrower takes no body from after that run's end |
| When new runs part from what a running matcher has seen | It stops, and its start makes the cut |

**Wrong guess.** I took the stop to come in time. The test showed the cut-off matcher fetching its group within the 300 ms before it heard the runs. The new checkpoint then vouched for the old bodies. A snapshot now names its
source's run too, and one of an unknown run waits until the log has been heard.

| Not built | Why |
|---|---|
| Lend nothing from a folder that no checksum vouches for | It may have [the last copy of a post](bug-returning-matcher-deletes-last-posts.md), after two ordinary faults |
| Refuse a folder whose runs have parted | The note trails the feed by up to 400 ms, so a crash just after an election would look the same. A needless cut costs only that moment's bodies, of a copy that is outdated anyway |
| Truncate or rewrite the files at the start | [Kept folders](kept-folders.md) share them, and the disk may be full |

**The plan had the same 300 ms.** In 3 of 4 seeds, a matcher that came back in reach deleted its checkpoints or saved a newborn group before it stopped. It now takes no plan from a new link until that link has told its history.

**Ticks outrun the runs.** A running matcher missed a rollback to after the last end of the feed that the log had told it: routers bring it ticks up to 400 ms past that, or any number while only the log is out of reach.
It then lent lost posts (4 of 6 seeds). Now, when a new run begins before its newest tick, it asks the log for that tick's checksum (`RunCheck`). Until the answer it lends under its old run and takes no plan. It stops if the checksum differs or is gone.

The price is a needless stop, when a matcher hears a new leader's ticks but not its run, and is then away until they are trimmed. No rule in the matcher alone avoids that, since it then knows just what it would after a rollback.

| Not built | Why |
|---|---|
| Stop whenever a new run begins before the newest tick | It would stop at ordinary elections |
| Ask only if the newest tick came long ago | It spares elections the question, but a paused matcher reads old ticks from its socket as it wakes |
| Routes name their run | It needs no question and no needless stop, but changes the links from the log to routers and from routers to matchers |

**Four more windows.** The first version left two that no test had shown. Both gave a wrong post as soon as a test aimed at them, and closing them showed two others.

| Window | Before | Now |
|---|---|---|
| A folder that notes no runs, since it is of an earlier release or has lost the file | It was trusted, and lent lost posts | It has the run from before the first, like any id without one. If all its checksums are trimmed, it is cut where the first run began. An earlier release's folder has nothing after that, so it opens whole |
| A new folder, until the log first tells its history | It fetched a group at once, and lent lost posts (1 of 3 seeds) | The first plan waits for the history too, which adds up to 300 ms to a start |
| A fetched copy that has taken no step | The newest tick did not cover it (2 of 3 seeds) | Its snapshot is a tip. One that the log has trimmed is refused if it lies past its source's run |
| A router from before the rollback feeds a matcher that knows the new run | The matcher went on | It stops |

The mistake was to let the newest tick speak for a folder. A checksum speaks only for the stretch of feed that led to it, and a matcher has one for each copy, fetch and rebuild, and one from its start. `StretchEnds` keeps the end of each until the log
has passed it. One that crosses into another run is put to the log, whether or not that run is news.
Until the answer the folder lends under the old run, and its file says so. Without that, a matcher that was cut off just after such ticks kept them for good. Its test shows that it did not stop; the loan of a lost post follows only by reading.

The needless stop took less than I thought: one frozen host. It was ended by [naming each tick's run](bug-frozen-host-stops-matcher.md) after all.

**What no system could know.** An earlier release's log goes back, uses positions again, trims them, and is then upgraded. A folder from the lost history returns. Take a second execution with no rollback, in which the folder's posts are the true ones. The folder has
the same bytes in both. The log has no record, checksum or run for those positions in either, and if the holders have lost the bodies, nothing is left to compare but what an engine keeps of a post. So a lost post with the place and words of its successor cannot be told from it. In the second execution the folder may have the last copy, and must lend it. The guarantees list this case.

**Also found.** The new write shifted the simulation's timing, and `FullDiskTest` had 4 writes refused. The ballast counts as free, but was dropped only at a poll every 100 ms, and a replay stored 834 KB on a disk of 2 MB between two polls.
It is now dropped between steps too. And `MissingHoldersTest` failed in 2 of 12 seeds: with a hole at the very start of the retained feed, a log node found it anew each second, and never trimmed.

**Tests.** `TrimmedHistoryTest`, and `StorageTest.bodiesThatNothingVouchedForStayGone…`.

## A folder in doubt fetched a copy

A matcher that had taken a lost history's ticks from a router was in doubt, and lent nothing past the old run's end. But it knew the new run's name, so it could
still fetch a copy in the ten seconds before it stopped. At its next start that copy's checksum vouched for the whole folder, lost bodies included.
An import now waits on the runs that are vouched for, and not on those that are known.

The test had picked two seeds in which the router happened to hold the first lost tick. A change to the routers' timers made it hold all of them, and showed the fault.
It now always does: without the fix, three of its four seeds fail.
