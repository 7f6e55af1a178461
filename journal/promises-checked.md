# The promises, checked from outside

The promises were listed afresh from the [guarantees](../docs/reference/guarantees.md) and the [API](../docs/api.md), and held against what clients sent
and got while separate machines failed under load. This was done twice: for commit `598e236`, and [earlier](#the-earlier-check) for `f7faee0`.
No run gave a wrong result, lost an acknowledged write or let a position go back.

**One promise was missed** in the earlier check, and was not tried again: a stream that opens while 10,000 stalled readers arrive waits 3 to 14 s, not 2.

## Commit `598e236`

Since `8cd0e2e`, these had changed: the pacing of checkpoints and the way out of a full disk, the routers' links and their change of source, the
trunk from a gateway to a matcher, the linger, and the log's hand-over and purging of segments. The faults were aimed at them.

### What was missing

| gap | now |
|---|---|
| The 2 s were judged only in runs without faults, so a gateway could say `healthy` too soon after one. | The checker asks each gateway five times a second, and prints how far a stream was behind when its own gateway said `healthy`. |
| Nothing said whose streams had broken, although a stream must outlive every node but its gateway. | The checker lists the breaks of each gateway, with their times. |
| An old or empty log disk had always come back beside two sound ones, so its vote never mattered. | Two faults bring it back beside only a node that has missed acknowledged writes. |
| No disk had been filled on separate machines. | One fault does that. |

### The run

Six virtual machines had four AMD EPYC cores each, TLS, and tunnels between them that use those cores. Groups split at 8,000 subscriptions,
checkpoints came every 20 s, and 200 MB of feed were retained.

| machine | A | B | C | D | E | F |
|---|---|---|---|---|---|---|
| nodes | log, planner, router | log, planner, matcher | log, router, matcher | gateway, matcher | gateway, router, matcher | router, matcher |

Two more machines, of eight cores, each ran one of these:

```sh
nearwatch bench --faults --shape listings --subscriptions 300000 --post-rate 3000 --load-post-rate 3000 --load-rate 30000 --churn 300 \
  --watched 20000 --connections 1000 --reads 300 --checked 2500 --surge 20000 --surge-at 80 --settle 10 --measure 560
java -Xmx10g -jar check-promises.jar --seconds 580 --rate 300 --surge 1000 --changes 2 --settle 300
```

Nearly the same run was made first on `a34176e`, with clients of four cores, and kept the same promises. The times are from polling D's `/v1/cluster` twice
a second. That polling was not running for the first eight faults of `598e236`.

| fault | lasted, s | healthy after the repair, s: `a34176e` | `598e236` |
|---|--:|--:|--:|
| Power cut of A, with the log's leader and the leading planner | 7 | 7 | |
| Power cut of B, with the same two | 7 | 7 | |
| Power cut of E | 7 | 11 | |
| Freeze of C, with the log's leader | 10 | 1 | |
| F's matcher freezes for 1.6 s at a time, and A's router for 0.6 s | 12 | stayed healthy | |
| The log's leader is stopped for all but slivers of its time | 12 | under 1 | |
| F's network is capped at 10 Mbit/s, and loses 2% | 15 | 5 | |
| Another program fills F's disk, and takes what the matcher frees. F then loses power and starts on that disk | 58 | before the repair | |
| B, with the log's leader, and E are parted from the rest; clients reach both sides | 15 | 5 | 5 |
| B and F do not hear D | 10 | 1 | 1 |
| No other node hears A, which has the log's leader | 10 | 3 | 3 |
| Power cut of E, whose matcher returns on a disk that is five minutes old | 3 | 9 | 8 |
| C is cut off. A and B acknowledge writes, and lose power. B returns with an old log disk, 15 s before A | 26 | 25 | 22 |
| A is cut off. B and C acknowledge writes, and lose power. C returns with empty disks, 15 s before B | 26 | 33 | 30 |
| Power cut of all six | 5 | 30 | 29 |

| promise | verdict on `598e236` | checks |
|---|---|--:|
| An acknowledged write survives. | kept | 313,292 |
| A retry is stored once, other content gets 409, and a 429 stores nothing. | kept | 263,624 |
| A write comes after all that was acknowledged or shown. | kept | 445,707 |
| Every result is exact: reads, events, deltas and the compact form, with phrases. | kept | 1,347,056 |
| `progress` hides nothing. | kept | 124,205 |
| A resume with `known_at` sends only news. | kept | 203,800 |
| `/v1/changes` is exact and misses no match. | kept | 2,285,764 |
| Positions never go back. | kept | 1,109,928 |
| A subscription ends only when asked. | kept | 993,402 |
| Answers are as documented, and no healthy gateway leaves a stream silent. | kept | 498,334 |
| Service returns by itself, and shows every subscription whose subscribe was acknowledged. | kept | 47,351 |
| A node with an old or empty disk catches up before it votes or answers. | kept: both times the log had no leader, and the feed stood still, until the node with the writes was back | |
| A stream outlives every node but its gateway. | kept: two of 4,055 streams broke, both when all machines lost power | |
| A stream that is held up repeats no `progress`. | no repeat was seen while a write was owed | |
| Results are at most 2 s behind when healthy, among faults. | kept: a stream was at most 1.7 s behind when its gateway said `healthy` | |
| The same, without faults. | kept in 60 s afterwards (`--healthy --rate 1000 --changes 0`), beside the bench's 3,000 posts a second; the worst was 270 ms | 30,997 |

The bench's own brute force agreed, on 198,940 events and 11,175 reads. No node stopped by itself or logged an error, and groups moved about 430 times.
The longest waits for an acknowledgement were 27 to 32 s, in the last three faults. Only the newest 14,751 of the checker's writes were still in the feed
at the end. An older write is vouched for only by the results that it must be in; most posts have a subscription that lists them for ever.

Most of the faults reached the code that they were aimed at. The full matcher fell back to its checkpoints and tried to fetch its groups anew. Each matcher had
900 to 2,500 ticks dealt again, and streams lingered for up to 292 ms. The old matcher gave up five copies whose feed was gone.
**The hand-over by a slow leader was not reached:** in both runs the starved leader was replaced by an election instead. A cap on its network did the same.

While its disk was full, the matcher logged a warning for every fetch that it could not store, dozens in a second.

### Two healthy runs that failed

On `a34176e`, `--healthy --rate 1000` twice reported stale results: three waits of up to 4.4 s, and six of up to 3.0 s. All began in the checker's first seven seconds, and
later waits stayed under 0.8 s. The checker itself seems to have been late:

- In the first run, a gateway held 21 MB for two streams that were waiting on their reader, while it used a quarter of a core.
- In the second, the checker's four cores were 85 to 95% busy. It saw acknowledgements take 3 s, while the bench on another machine saw at most 90 ms through the same gateways.

Those two ran on four cores with ZGC. The run that passed had eight cores, G1 and the later commit, so which of these mattered is not known.

### Changes to tests since `8cd0e2e`

Every change to an existing test was read. None of exactness, durability or order became less strict. These did:

- `CrowdTest` allows the roster 200 bytes for a matcher, and not 160. A status gained two bytes for each of the test's 20 copies.
- Two cases of `RoutesTest`, both newer than `8cd0e2e`, wait longer than they first did: 150 ticks and not 120 for a lagging source to be relieved, and 1,800 and not 600 for routers
  to agree. The constants that they wait for were raised on purpose.
- One case of `SortingTest`, also newer, runs one seed and not two. It now sends posts to its crowds, without which it had passed by chance.

The simulation's check of full disks could hardly fail for a while, since a matcher had begun to hold back writes that would not fit. It now
fails on a needed write that is held back, too; see [full disk](full-disk.md). A fetch or a compaction that is put off does not count.

### Not checked

- The hand-over by a slow leader, and the purge of a segment that Ratis has just begun. Power was cut while the log was being trimmed, but nothing shows that this moment was hit.
- A log node's full disk, damaged files, forks, foreign folders, duplicate names, lost groups, forced recovery, backups, rolling restarts, limits, tokens and upgrades.
  These rest on the tests that the guarantees name.
- Stalled readers, clock jumps, scripts other than Latin, and a retry at the far end of its window.
- That a read with `min_position` is answered while the log has no leader, and that a subscribe is refused while its group cannot be served. What was answered was exact.
- Freshness on a connection that ended before its next event, unless it was silent for 6 s or more. The freshness of `/v1/changes`.
- Full load. These runs had under a hundredth of the full 40 million subscriptions, and about a twentieth of the full rate of posts.

## The earlier check

It came after routing, delivery and the log had all been reworked, and also covered [backup](../docs/backup.md) and [operations](../docs/operations.md).

### What the checker lacked

| gap | why it mattered | now |
|---|---|---|
| The compact form was never used. | Both clients use it. | The recorder applies it as the manual says, and keeps its results across resumes. |
| `/v1/changes` was followed in one test, and matches were pooled over all connections. | One connection could cover for what another had left out. | Every run follows it, sometimes from an earlier position, and each connection is judged alone. |
| A resume could send everything again and pass. | `known_at` could have been ignored. | A resume may send only what has changed. |
| A 429 was treated like a 503. | A 429 promises that nothing was stored. | A write that got only 429 must not come back as a duplicate. |
| No test on real processes resumed from a lost position, or rebuilt a group. | Either could hide a match for good. | `BackupIT` and `LostGroupIT` do. |

Phrases were covered already. `PromisesTest` plants a violation of each new rule of the checker.

### Seven machines

The build was commit `f7faee0`. The seven virtual machines had four AMD EPYC cores each, TLS, and tunnels between them that use those cores.
Two had a log node and a planner, one a log node and a matcher, two a gateway and a matcher, and two a router and a matcher. Groups split at
8,000 subscriptions, checkpoints came every 20 s, and 200 MB of feed were retained. An eighth machine ran both of these for 500 s:

```sh
nearwatch bench --faults --shape listings --subscriptions 300000 --post-rate 3000 --load-post-rate 3000 --load-rate 30000 \
  --churn 300 --watched 10000 --connections 200 --reads 300 --checked 2500 --settle 10 --measure 490
java -jar check-promises.jar --seconds 500 --rate 300 --surge 1000 --changes 2
```

A power cut drops unsynced writes and closes no connection. The times are from polling `/v1/cluster` twice a second.

| fault | lasted, s | healthy after the repair, s |
|---|--:|--:|
| Power cut of a log follower and the leading planner | 8 | 6 |
| Power cut of the log's leader and the leading planner | 8 | 5 |
| Power cut of a log follower and a matcher | 8 | 10 |
| Power cut of a gateway and a matcher | 8 | 10 |
| Power cut of a router and a matcher | 8 | 8 |
| Freeze of the log's leader and the leading planner | 10 | 2 |
| Freeze of a router and a matcher | 10 | 1 |
| Partition of three machines, with the log's leader, from four; clients reached both sides | 15 | 9 |
| A log follower and the leading planner are heard by no other node | 12 | 3 |
| The log's leader and a matcher are destroyed, and replaced with empty disks | 50 | 24 |
| Power cut of all seven | 5 | 22 |

| promise | verdict | checks |
|---|---|--:|
| An acknowledged write survives. | kept | 296,354 |
| A retry is stored once, other content gets 409, and a 429 stores nothing. | kept | 250,476 |
| A write comes after all that was acknowledged or shown. | kept | 420,775 |
| Every result is exact: reads, events, deltas and the compact form, with phrases. | kept | 1,414,654 |
| `progress` hides nothing. | kept | 141,084 |
| A resume with `known_at` sends only news. | kept | 186,493 |
| `/v1/changes` is exact and misses no match. | kept | 1,877,099 |
| Positions never go back. | kept | 1,131,863 |
| A subscription ends only when asked. | kept | 997,886 |
| Answers are as documented, and no healthy gateway leaves a stream silent. | kept | 456,756 |
| Service returns by itself. | kept | 42,439 |
| A stream that is held up repeats no `progress`. | no repeat was seen while a write was owed | |
| Results are at most 2 s behind when healthy. | kept in 45 s without faults afterwards (`--healthy --rate 2000`); the worst was 553 ms | 26,416 |

The bench's own brute force agreed, on 158,944 events and 16,416 reads. No node stopped by itself, and groups moved about 290 times.
The longest waits for an acknowledgement were 26 s when all lost power, 20 s when a gateway did, which is the checker's own time limit,
and 15 s in the partition, whose minority had one of the gateways. The checker needed about two minutes after its load to read back, catch up with
`/v1/changes` and judge.

### One machine

Most of these ran beside other work, at load averages of 50 to 150 on 32 cores, so their times say little. Every promise that no fault excuses was kept.

| commit | faults, under the checker's load |
|---|---|
| `7828c76` | 19 in random order: kills, freezes, wiped disks and old disks, of one node, of one of each role, or of all. A matcher was draining meanwhile. |
| `3af5e13` | 22 of the same kinds |
| `26099a2` | 22 of the same kinds. This build has a change to `progress` that the seven machines did not. |
| `368bf57` | Every matcher's disk was wiped, or put back from an old copy, while the feed was whole. |
| `368bf57` | Matchers were filled until subscribes were refused for room; then a gateway, a matcher and a log node were killed. |

After a restore, and after a forced recovery that lost 200 acknowledged posts, a resume from a lost position got every result, both with
`known_at` and from `/v1/changes`. In the forced recovery that held for all 781 resumes that were answered after the leap.

### Resuming and stalled readers, on real sockets

Commit `f7faee0` ran alone on a virtual machine of eight cores, with one gateway, two matchers and heaps of 2 GiB. Each figure is from one run.

After a restart of every node, 100,000 unchanged subscriptions were resumed with `known_at`. In each of the three forms that sent no result, read no
body from disk, and gave `progress` in 0.4 to 0.6 s. Without `known_at` it sent 100,000 results and read 481,311 bodies.

Then 10,000 readers connected within 2 s. Each watched the same 50 subscriptions, which changed about three times a second, had a receive buffer of 4 KiB,
and never read. Beside them one stream was open already, and new streams of 500 subscriptions were opened one after another.

| a post's `data` | open stream, worst | new stream, worst in the first 10 s | and later | gateway's live heap at 35 and 60 s | unsent, at most | resident |
|---|--:|--:|--:|--:|--:|--:|
| 10 bytes | 405 ms | **3.7 s** | 94 ms | 169, 169 MiB | 129 MiB | 1.8 GiB |
| 1 KB | 298 ms | **3.3 s** | 43 ms | 140, 140 MiB | 239 MiB | 2.0 GiB |
| 15 KB | 481 ms | **14.4 s** | 112 ms | 271, 271 MiB | 240 MiB | 2.6 GiB |

Memory is bounded, and open streams stay fresh. New streams do not while the readers arrive, and `healthy` is false for about 5, 3 and 25 s.
The cause was not profiled. On the busy machine the first two cases gave 4.5 and 3.1 s, and noise was the first guess; the quiet machine ruled that out.

### Tests that became looser

The tests that changed since 0.1.0 were read for weaker checks. None of exactness, durability or order was weaker. These are:

- `TrapsTest` allows 1.9 s, and not 1.4 s, beside copies that are 0.9 s late. A stream may now wait out two cuts.
- `TakeoverTest` no longer checks that a narrow stream in the middle of a mass reconnect goes first, or that narrow ones do not starve a wide one.
- `OverloadTest` no longer has a bystander on a gateway that is swamped.
- No test was found that a router's memory stays flat with ever new words.

### Not checked then

Damaged and full disks, forks, foreign folders, duplicate names, rolling restarts, limits, tokens and upgrades rest on the tests that the guarantees
name. Clock jumps were tried only in simulation. All these runs were far below full load.
