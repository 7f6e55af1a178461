# Getting copies, and letting go of them

## The problem

The plan says who should hold a group, but a matcher may hear it late, miss versions, or return with an old or empty
disk, and any party may die in the middle of a move. No order of events may lose the last state of a group.

## Decisions

Only the chosen option of each was built.

**Compare, and keep no record of steps.** Each pass looks at what is here and at the latest plan. Splits and merges are
taken from the feed, never from the plan, so a checkpoint from three splits ago simply replays. The plan names only a
group's parents, so any retired copy that has not reached a group's birth counts as a possible ancestor and holds back its
fetch. That can delay a fetch, and can do no other harm.

**The plan is no ground for deleting a copy.** Suppose m1 is down, its group is given to m3, and the other holder loses
its disk before m3 has fetched. Then m1 returns with the only state, which the plan tells it to drop. So a spare copy runs
on and is offered to the holders until one has the group live and durable. The offer also tells a holder that lacks the
group where to fetch it, which saves asking 300 matchers.

**Fetch before replaying from birth.** Birth is tried only when no holder has the group. It is exact if the log reaches
back that far, and otherwise the route refuses before the copy is served.

**Credits, not the link's own back-pressure.** The target's disk may be slower than the network, and only the target
knows. Four chunks of 256 KB also bound what the feed has to queue behind.

## What the tests found

`TurmoilTest` moves, splits and merges without waiting, among crashes, pauses, and one matcher's old and empty disks.

1. **Trimming lost 3 seeds in 400.** A group's only state was on a dropped matcher that was down. The new holders kept
   the log only from their own appointment, so it was trimmed past that state. The log now trims nothing while a group
   has no live holder, and all 400 pass.
2. **Two halves of a merge, on different matchers: 1 seed in 60.** The test merged two groups that no one matcher had
   both of. Each matcher reached the merge with one parent, found no child to fetch, and gave its half up. **This is not
   fixed in the matcher.** A half is a valid snapshot of its parent just before the merge, so halves could be fetched. But
   a lone half is ordinary after an old disk, the plan cannot say when one is no longer needed, and each would search the
   whole cluster. The planner merges only groups that are durable on every holder, which rules the case out unless
   every holder loses a parent at once, and I changed the test to wait for the same. For the same reason a group
   with no parents must have a checkpoint before it is split.
3. A test of rotten bodies found something else: after a restart on a resting feed, copies never went live. I had assumed
   that catching up always ends with a step.

## Half of a merge that holds the feed for ever

Halves were later made fetchable, and each waited for the other without end. If the other parent had lost every disk, the half's
durable position stopped all trimming, so the log's disks would fill; it also stopped the compaction of its matcher's bodies. The
simulation met this in 11 of 4,000 seeds, and excused it.

| option | verdict |
|---|---|
| Let go after a minute | Not built. Two halves that are cut from each other, or whose disks are full, would lose a group that could be made whole. |
| Matchers report their halves, and the log pairs them | Not built. It is exact, but changes the formats of presence and the roster for a case that needs several lost disks. |
| Serve the surviving parent's subscriptions | Not built. It saves the most, but a group would be partly there, which no read, stream or plan step knows of. |
| **The half asks every matcher for the other parent** | Chosen. An existing message serves, and it asks one matcher at a time and stops at the first that may have it. |

Of two halves, the later one finds the earlier, so at least one holds the feed. That is enough only if both need the feed from the
same position. My first design did not checkpoint the half: a restart would then have replayed from its parent's older checkpoint,
which the other half does not protect, and compaction would have dropped its bodies. Two more ways to wait for ever turned up on
paper, and `LostHalfTest` has both: a half whose bodies have rotted, which nothing gave up; and a disk that comes after the log is
trimmed, but still becomes a half from a router's ring.

The cure changes a seed's history, so the 11 seeds passed without meeting the case. They were therefore also run on a scratch build
that turns the cure on only after the last fault. All 11 ended with a stranded half and a trimmed log.

## Recovery on real processes

One run: 1 million subscriptions on three matchers, 6,000 posts a second, churn 500, on one 32-core machine under a load
of 60 to 80 from other work. Seconds from SIGKILL until all copies were back; the answers were exact throughout.

| fault | subscriptions to bring back | seconds |
|---|--:|--:|
| restarted on its own disk | 570,000 | 33.5 |
| restarted on an empty disk | 1,000,000 in 36 groups, 600 MB | 15.5 |
| left dead | 484,000 in 18 groups | 9.7 |

I had assumed that a matcher's own disk is the quick way back. It was the slowest, probably because the feed since its
checkpoints included the bulk load, which is the most costly kind to match. The other holder was also still working off
that load when the kill came, and freshness reached 5.9 s. The next thing to try is to bring a checkpoint forward by the
work done since the last, and not only by time and positions.
