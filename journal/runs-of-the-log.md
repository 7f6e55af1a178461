# Knowing a position from a lost history

**Problem.** Two log disks go back to old images while every node that saw the later writes is down. The log gives those positions out again. A client that came back with `known_at` kept a lost post and never
heard of the one that took its place, a reader of `/v1/changes` missed matches, and an id could read or end another subscription. Two forced recoveries under a slow clock, and a clone, do the same.

## What no system can do

Take two executions. In A the cluster stops at position 100 and starts again. In B its disks are copied at 100, it goes on to 200, stops, and starts from the copies. At that start every node has the same bytes in A and in B, and
nobody else speaks. In A it must take writes, or no cluster would ever restart, so it takes them in B. The writes from 101 to 200 are on no disk. So the loss cannot be prevented, nor seen until someone from before comes back.
Only what is outside the disks can differ: a clock, or chance. A clock orders histories only while it is right, and [leaping at every start](bug-two-old-logs.md#with-every-witness-down) ended all streams.
Chance cannot order them, but it can name them. So the promise is that **a position and its run are never used twice together**, and that the first client to return shows the loss.

## Who draws a name

| rule | verdict |
|---|---|
| The Raft term | It goes back with the disks |
| Each start of the whole log | No node can tell that from an election. Worse, a follower that lags can run on while the other two go back, and then win: that loses writes with no start of the whole log |
| **Each leader** | Sound by Raft's own rule: a leader never rewrites its log. It needs no detection |
| Each leader, at its first write | Saves the empty runs. But a clone at rest would then give out the original's name, and a client that saw the clone's first write would pass at the original |

The id is that of the leader's first entry, which was random already, so no seed of the simulation draws anything new. It rides in every entry, 9 bytes, since any one entry may be dropped.
The list takes 9 to 13 bytes an election, and is kept for good: at ten elections a day that is under 50 KB a year, beside 64 KiB of counters in the same checkpoint. A log that held an election each second for a day would add 1 MB. Neither figure was measured.

## Where the list lives

The first idea was a plan record, as for a leap. It would take a position and a version of the plan at each election, reject the planner's change in flight, and go to a thousand followers that have no use for it.
And a gateway hears the plan up to a second late after a leader's death, just when it must put the new run into ids. So the list is in the log's state, and the leader sends it on the writer's link before the first answer that rests on it.
A gateway asks for a barrier five times a second anyway.

## What a client holds

A bare run id fails twice. A gateway may show a result from a new run before it has heard of that run, so after a plain election "this position is past its run's end" would be a false alarm. And any caller could raise
the alarm with a true id and a false position. So `run` is sealed like a subscription's id, and has two parts:

- The newest run that the gateway knows. The client's position must lie within it. A stale one costs a resend, and raises nothing.
- An end of the feed that a leader named, with its run. That is a fact, and only its absence from the feed counts as proof. So a loss of only the last 200 ms before a gateway's last answer restarts the client, but may raise no alarm.

Holding events until their run is known would have made one part enough, at up to 200 ms for each event. `/v1/changes` does wait, by a barrier, since "everything again" is there every match of every subscription.

`known_at` says "this position or later", so with no `min_position` beside it nothing bounds what the client holds. It then counts only while its run is the newest.

**Ids** had 16 spare bits, and 11 above the position. They now hold a tag of the run, so ids stay 44 characters, and old ones, whose tag is 0, are those from before the first run. Two ids are confused only if position, pin, anchor
and lane agree, and then once in 134 million. A forged id now passes once in 2^64 tries, not 2^80. An id of a lost history opens as one fixed key that no subscription has, so neither the log nor the matchers needed a change.

**The alarm** does not stop writes, as a node's own report does. A run from a staging clone, sent to production once, would otherwise stop production. For the same reason it passes after an hour without a new proof.
A forced recovery ends it at once, since the operator has then accepted the loss, and every watch starts over, with or without a run.

**Clients that send no run** are caught where that is possible: a `known_at` or `after` past the feed's end, by a barrier, cannot be of this history. That covers one that reconnects before the new writes have passed its position.

## Matchers

They needed nothing. A checkpoint carries the feed's checksum, which names a history as well as a run does, and one that the log has trimmed cannot be continued. `TrimmedHistoryTest` was written to break that, and passed as it was. Their [bodies did need runs](bug-lost-post-is-lent.md).

## Tests

`LostHistoryTest` takes clients from one cluster to its twin over HTTP. `RollbacksTest` moves all disks back and forth between images, with writes that are all alike, and requires that a client starts over exactly if its write
is lost. Half of the clients in `RecoveriesTest` send runs. The known bug `noPositionIsUsedAgainThoughAllWhoSawItAreDown` asked for the impossible, and now asserts the promise above.

## What is left

| case | why |
|---|---|
| A client that sends no run, once the feed has passed its position | It sends the same bytes as a sound one. A forced recovery mends its watches. A reader of `/v1/changes` must begin again from 0 |
| An `EventSource` on `/v1/changes` reconnects with the run of its first URL, after an election | It gets every match again. Ignoring that run beside `Last-Event-ID` would spare it that, but its position may as well be of a lost history, and a repeat is safe where a miss is not |
| A leader's process is copied with its memory, and both copies run | Both have one id, and one state of the random generator |
| A gateway that slept through the loss takes an id or a position before it has heard the log again | It judges by the old list, and drops `known_at` if it knows that it has no leader. Asking first would make reads with `min_position` need a leader |
| A matcher's files of posts from a lost history, once the log has trimmed that far | They are not compared. A fetched copy's own files come first, and compaction drops the old ones. From reading the code, a peer that mends a damaged post in between could be given one; that was not shown |
