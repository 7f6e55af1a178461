# A Raft segment that vanished

## How we knew

In a run of `LogBenchmark` at 360,000 posts a second, a follower's Ratis stopped with `log_inprogress_3130 to be rolled does not exist`. At the start gate the leader then told it that
its disk lacked entries which it had acknowledged. It fetched the feed, and was a member again 70 s later. The other two had the entries, so nothing was lost.

## The cause

Since [running nodes keep a long log](log-failover.md), each node lists its segments once a second to see what it may purge. The listing parsed names with Ratis's `matchLogSegment`, which
**deletes an open segment that is empty**. A segment is empty between its creation and its header, and at that rate Ratis begins three a second. The release lists segments only while Ratis is stopped.

[Each sync checks that its segment still has a name](log-bad-disk.md), and that should have stopped the node before it answered. But it took the newest file in the folder for the open segment, and that was now the
closed one before it. So the node acknowledged 8 MiB of entries that no file held. Had it been the only follower with them when the leader lost its disk, acknowledged writes would have been lost.

We saw it once in about three minutes at 240,000 posts a second or more. We did not catch the deletion itself. Ratis documents it, and we found nothing else that could remove the file.

## The cure

- The listing for a purge leaves the open segment out by its name, before Ratis sees it. So up to one more segment is kept.
- The first sync of a segment fails unless the newest file is an open segment.

`RatisFilesTest` holds both.

## A wrong guess

It came in the same second as the run's first purge, so we first read Ratis's purge, which only ever names closed segments.
