# What the fault tests found

The checker in `faults` was written from the API's promises alone, after the system existed, and shares
no code with it. All runs below were on one 32-core machine shared with other work, at load averages from 35 to 85.

## How the checker knows the truth

| option | outcome |
|---|---|
| Read the whole feed, and compute results from it | Not built. It trusts the system's own account, needs the feed to be retained, and beside a load generator most of it is other people's |
| Retry every write until it is acknowledged, and compute results from the acknowledgements | Chosen. Each run has words of its own, so other writers cannot matter. A post that is never acknowledged fails the run, and the results that it might be in are not judged |

Acknowledgements alone would miss a lost post that entered no result. So each batch is a *witness*: a subscription with
k = 20 on a new word, then 16 posts with that word. Its result lists them all for ever, and a double would show as well. This
matters: in `CrashIT` the trimmed feed still held only 3,399 of 37,445 acknowledged writes at the end.

## A log leader died when its disk refused a write

`BadDiskIT` sets a file size limit of 0 on running nodes. It passed once; then, confined to 2 cores, the log's leader exited
with 70. Its log said nothing, since the limit stops that file too. With the output on a pipe it happened in 2 of 8 rounds:

    IllegalStateException: ...SegmentedRaftLog is expected to be opened but it is CLOSED
        at org.apache.ratis.server.impl.LeaderStateImpl.updateCommit

When an append fails, Ratis closes its log. If a follower's answer is then handled before the leader steps down, Ratis's own
thread throws, and the process's handler took that for a broken invariant. Nothing was lost, but a node that should have
waited for room needed a restart. The `raft` module's own test of a refusing disk could not see it: it runs inside the test's
JVM, which has no such handler.

Ratis's threads now run in `RatisThreads`, which lets exactly that exception end a thread; the server is restarted as for any
failed log. Afterwards: no death in 14 rounds with 23 failed Raft logs. Ignoring all of Ratis's exceptions would have been
shorter, and would have hidden real bugs.

A really full disk needs a mount, and so root. The size limit fails the same calls with another error number, but leaves the
free space as it is, so the refusal that names the disk is tested apart, with `disk_reserve_bytes`.

## Mistakes in the tests themselves

- **Freshness was timed only at events**, so a stream that fell silent for good looked fresh. The wait at a stream's close now
  counts too, with a planted violation to show it. Streams are held for up to 6 s, which caps the lag shown.
- **A flipped bit that nobody noticed.** The first round of damage hit the middle of a young segment, and the log node said
  nothing. It checks every byte that its checkpoint lists, so the bit most likely lay in the tail that it discards and
  replays. That round tested nothing. It now comes late, and each round must leave a report in the log node's log.
- **A watch of 100,000 ids was expected to work on a 128 MiB heap.** It got 429, as the manual says. The test now expects that.

## What held

No run showed a wrong result, a lost or doubled write, or a position going back.

| run | cores | took | acknowledgements | reads | events | failed attempts to write |
|---|---|---|---|---|---|---|
| `CrashIT`: 20 faults, then all at once | 32 | 155 s | 37,445 | 4,690 | 126,760 | 4,774 |
| the same | 2 | 233 s | 53,089 | 7,114 | 175,580 | 17,782 |
| `BadDiskIT`, damaged files | 2 | about 110 s | 25,999 | 3,874 | 100,818 | 0 |
| `RollingRestartIT`, with no log node drained | 32 | 76 s | 16,804 | 2,554 | 64,951 | 0 |
| Once, by a script: 20 pauses, 13 kills and 3 wipes at random and overlapping, beside `bench` at 4,000 posts a second; 148 moves | 18 | 90 s | 126,779 | 16,602 | 289,302 | 43 |

All the tests on real processes took 8 min 45 s on 18 shared cores, and 11 min on 2. They restart about 60 JVMs one after
another, and wait for each death to be noticed.

These tests cannot cut a network or lose unsynced writes, since a killed process leaves its pages with the kernel. The
simulation does both.

## A new log member that the leader never wrote to

A black-box fault run put back an old disk on a follower. The node rejoined under a new peer id, the leader announced it as a
member, and it then stood still for the 120 s allowed, saying that it was catching up. The same seed had passed on an earlier
commit, so this is a race. Nothing was wrong or lost, but the log ran on two nodes.

A thread dump of the leader showed no sender for that member. Ratis's source gives a way there: when a sender fails,
`LeaderStateImpl.restart` replaces it only if its peer is in the configuration, which a joining peer is not yet. `checkStaging` then
finds nobody lagging, and admits the peer. Why the sender failed is not known, since Ratis logs that below the level that is kept.

| option | verdict |
|---|---|
| Hand over the lead when a member's log stops growing | Not built: that is also how a member looks while it copies the feed, and a new leader restarts the copy. |
| Hand it over when a member has had no sender for a second | Kept. A new leader makes a sender for every member. |

A watchdog has since replaced this, and the sender's failure is known: see [log-stuck-ratis.md](log-stuck-ratis.md).

## No leader after every disk had refused writes

`BadDiskIT` failed once: the disks took writes again, and for three minutes the log elected nobody. The two nodes with the longest
logs each had an empty `raft-meta`, written while their disks refused, and never touched it again. The likely cause is that the failed
write ended their election threads; there was no thread dump to confirm it. A node that finds this file empty now restarts its Raft
server, and the start gate recovers its term. The cause has since been reproduced, and a watchdog has replaced this check: see
[log-stuck-ratis.md](log-stuck-ratis.md).

One watchdog has since replaced both of these cures, and `StuckRatisTest` both tests.

## Aiming a kill at a move, a split or a surge

Only the simulation did this. On real processes the hard part is to know that a kill came in time: a small group splits and is
checkpointed in about a tenth of a second, and a node's figures reach `/v1/cluster` twice a second.

| option | outcome |
|---|---|
| Drain a matcher, then kill something | What `CrashIT` does. It never shows that anything was in flight, and it leaves splits to chance |
| Judge by `copies_durable` in `/v1/cluster` | Not built: the figure can be older than the whole split |
| Hold the work open, with a frozen node or a refusing disk | Not built: it adds a second fault, and tests another case |
| Poll `/v1/plan` every 5 ms, kill, and then look again at the plan and at the checkpoints on this machine's disks | Chosen. What is unfinished after the kill was unfinished at it. The checker now knows the first 30 bytes of a checkpoint, and waits afterwards until it sees every group's, so a misreading cannot pass for a hit |

The first idea was a watcher on every machine, each with a time window, waiting for the load to cause something. That needs to
know who leads and who will hold what, and the crowd's own results would go unchecked. So one process provokes, kills and judges.

Three things went wrong.

- **The proof proved nothing.** The first version looked for checkpoints one folder too high, found none, and called every kill a
  hit. Three runs scored full marks. The wait for the checkpoints was added as a precaution, and never ended. A check that can only
  say yes needs a case in which it says no; the runs below are from after the fix, and one of their kills did come too late.
- After a drain and an undrain the local matcher is the newer holder of everything, and `split:source` waited for a chance that
  could not come. The checker now drains another matcher when no group is placed as it needs.
- With three matchers that leaves every group and the only lane on the same two, and `surge:target` took 128 such drains. The test has four.

| run, on a 32-core machine shared with heavy work | cores | hits | too late | acknowledgements | worst lag of a stream; the next |
|---|---|---|---|---|---|
| `AimedKillsIT`, 191 s | 2 | 12 | 0 | 80,007 | 3,188 ms; 534 ms |
| the same, 183 s | 2 | 12 | 0 | 89,052 | 2,323 ms; 521 ms |
| Six `up --host` shares on loopback with TLS, beside `bench` with 100,000 subscriptions | 4 | 12 | 1 | 181,265 | 2,154 ms; 758 ms |

No promise was broken and none of the checker's writes failed. In the last run the worst lag began 10 s before the first kill.
There `bench` passed its gate, but for about 20 s its own acknowledgements took up to 15 s while the checker's stayed under 0.4 s.
It reported that it was short of CPU, and the cause was not looked into further.

## What the checker did not check

A reading of the API against the validators found these. Each validator's gap now has a planted violation in `PromisesTest`.

| gap | what would have passed |
|---|---|
| A read's `id`, place, keywords and `k` were not compared | Another subscription's exact result |
| An `end` had no lower bound, and a result none but the stream's | An end, or an empty result, at a position where neither was true |
| Ids in acknowledgements, and the order of the feed | One id for two subscribes, once the feed was trimmed |
| Refused reads were not recorded | 503 for every read of a cluster that was called healthy |
| No stream lived over 6 s | A longer stall, and deltas that go wrong after many changes of copy. Two streams now last 2 minutes each |
| Only posts were contradicted, and all words were ASCII | A `key` reused with other content; folding lost between the gateway and the engine |

## Tests whose expectations had been changed

| test | change | verdict |
|---|---|---|
| `CutFromLeaderTest` | A gateway cut from the leader alone now goes on | The old demands had moved to a cut from the whole log. The new case tried no write and no position, and now does |
| its other case | | It passed by luck: a gateway cut from the whole log hears of no split, and a later commit split its one subscription's group. It now pauses the planner, and reads every subscription |
| Delivery's `OverloadTest`, two cases | They use a gateway that is soon busy | The same assertions, on the only kind of gateway that still paces so. A third case covers the other kind |
| `LimitsIT`, 32 full batches | 503 is allowed | Weaker, and it never asked that any be let in. It now does, and then that one more is stored |
| `RollingRestartIT` | Log nodes are drained first | Weaker. The leader is now also restarted undrained, and still no write may fail |
| `BadDiskIT` | "lacks entries" counts as noticing damage | As strict: it is how the start gate reports a Raft log that was cut short |
| `StoredClusterIT` | A 503 is retried | The answers that it compares are the same |

## What the seeds did not reach

Line coverage of 200 seeds, over the lines that had changed since the release, and a reading of the operator, showed three blind spots: no router, planner or log
node was ever drained, a slow disk never made a log node shed its readers, and no seed waited the minute after which the log trims
past a lost group. All three are now reached. A later pass found a fourth: no gateway was ever under pressure, so no crowd was paced.

The last one brought a new demand, that trimming resumes after a disaster, and 4 of 3,000 seeds broke it. In each, one parent of a
merge had survived alone, and its matcher kept the feed for the other. Ignoring such a half would lose a group whose two halves
are only cut from each other, so it stayed as a stated limit, until [halves learned to ask](matcher-copies.md#half-of-a-merge-that-holds-the-feed-for-ever).
