# The state of the fixes

Where each bug that was known in 0.6.0, or found since, stands in 0.7.0. A link leads to its cause, its fix, its cost and its test. Unless a row says otherwise, "fixed" means that a test failed without the fix, and
that the case which first showed it was run again on real processes, once, on a crowded machine. The open ones are in the [known issues](../docs/known-issues.md).

## Lost data, wrong answers and leaks

### Fixed

| Part | Bugs |
|---|---|
| Writes | [A batch's order](bug-election-reorders-batch.md), [a delayed sending](bug-delayed-sending-stores-twice.md), [no plan](bug-planless-gateway-skips-rules.md), [a batch across a finalize](bug-slow-batch-keeps-old-words.md), [a lost finalize](bug-lost-finalize-misjudges-alerts.md). By tests alone: [keyless repeats](bug-keyless-before-finalize.md), [an edit before a rewording](bug-edit-before-rewording-alerts.md), [short tokens in errors](bug-error-repeats-token.md) |
| A single server | [Its last writes](bug-single-loses-last-writes-silently.md), [a flipped tick](bug-flipped-tick-stops-single.md), [its second copies](bug-second-copy-never-mended.md) |
| The store | [A mended past](bug-mended-store-hides-withdrawal.md), also after a lost segment or blanks. By a test alone: [a parted copy](bug-parted-copy-replaced-at-start.md) |
| Changed searches | [Half restored](bug-restore-splits-changed-search.md), [spellings](bug-new-store-forgets-spellings.md), [news](bug-changed-search-calls-news-old.md). In the manual alone: [reconciling](bug-reconcile-keeps-old-searches.md) |
| Alerts | [Later searches](bug-late-reader-later-search.md), [after an outage](bug-overdue-after-outage.md), [a restart's trimming](bug-restart-shortens-alert-retention.md), [a slow clock's](bug-slow-clock-trims-alert-feed.md), [a short disk's](bug-trimmed-feed-spreads.md), [a mend](bug-mend-drops-former-searches.md) |
| Matching | [`explain`](bug-explain-names-wrong-fields.md), [plurals](bug-plurals-find-common-words.md), [`all`](bug-all-misses-one-value.md). By tests alone: [elisions and "3G"](bug-elisions-and-generations.md) |
| Clients | [Forks](bug-python-workers-share-socket.md), [signals](bug-python-signals.md), [a search sent back](bug-search-sent-back-differs.md), [the page](bug-page-loses-alerts.md), [`forward`](bug-forward-misreads-webhook.md) |
| Loading | [PostgreSQL](bug-postgres-example.md), [change feeds](bug-kafka-misreads-change-feeds.md), [a new topic](bug-kafka-new-topic-loses-start.md), [deleted records](bug-kafka-skips-deleted-records.md), [areas and pauses](bug-import-drops-area-and-pause.md), [gzip](bug-gzip-cut-between-members.md) |
| Erasure and expiry | [A changed search's first form](bug-first-search-stays.md), [expiries after a rebuild](bug-rebuilt-group-forgets-expiry.md). By tests alone: [many expiries at once](bug-moved-group-forgets-expiry.md), [a stale clock's trimming](bug-slow-clock-trims-alert-feed.md), [a change of an overdue search, and a put before the finalize](bug-overdue-after-outage.md), [a damaged former search](bug-mend-drops-former-searches.md), [the sink's last second](bug-kafka-reads-on-after-old-disks.md), [`valid_until`](bug-import-drops-area-and-pause.md), [Python's long numbers](bug-search-sent-back-differs.md) |
| The bench | [Its gate](bug-gate-misjudges-expiries.md) |

### Still open

| Bug | State | Expected-to-fail test |
|---|---|---|
| [A ruined shard keeps the log's feed, or erases nothing](bug-scar-stops-erasure.md) | One of three cases is fixed. One attempt at the feed failed. Three designs would lose data, and a fourth is **not tried** | yes |
| [A changed search's first location stays](bug-first-search-stays.md) | Shown impossible, since it is sealed in the id | no |
| [A stream that asks late is told `unsubscribed` of an expiry](bug-moved-group-forgets-expiry.md) | Shown impossible without a bound on what is kept | yes |
| [Late readers, and changes that 0.6.0 applied](bug-late-reader-later-search.md) | Shown impossible: it did not keep them | no |
| [An ended search that no disk has gives late readers 410](bug-mend-drops-former-searches.md) | Shown impossible | no |
| A log node that was down beside a stale clock trims early | Not reached. Readers use the others | no |
| Rewording once showed an old match as `new` | Only read, and not reproduced | no |

A subscribe token reaches any search whose id it knows. The manual says so, and gives browsers read tokens, so that is no bug.

**Shown impossible:** [a matcher's folder of 0.1.0](bug-unproven-matcher-folder.md), [a decimal that is spelled like a word](bug-kafka-misreads-change-feeds.md), [a later load of an older file](bug-stalled-load-undoes-later.md),
[the cause of a put that differs from an unreadable post](bug-unreadable-post-old-words.md), and [rare elisions and units](bug-elisions-and-generations.md).

## Crashes and stalls

**Fixed:** [results held after clocks went back](bug-stale-clocks-hold-results.md) (by the simulation alone), [changed searches that ended matchers](bug-changed-search-stops-matchers.md), [founded ones that did](bug-founded-search-stops-matchers.md), [a refused backup](bug-new-store-refuses-backup.md), [a bad sector](bug-bad-sector-stops-single.md),
[dropping keys](bug-single-cannot-drop-keys.md), [a cluster's backup in a single server](bug-cluster-backup-outgrows-single.md), [its starts](bug-single-server-starts.md), [sleepers' room](bug-sleepers-room-given-out-again.md) (three of its six cases were not rerun),
[large watches](bug-watch-of-large-sleepers.md) and [reads](bug-sleeper-reads-kill-nodes.md), [alerts' heaps](bug-alerts-overfill-heaps.md), [their feed on a short disk](bug-alert-feed-starves-store.md), [a smaller log disk](bug-smaller-log-disk-never-rejoins.md),
[open files](bug-small-retention-exhausts-files.md), [a chased trimming](bug-alert-reader-chases-short-disk.md), [a hole](bug-alert-reader-waits-at-hole.md), [large searches](bug-large-searches-close-cluster.md), [a tight store](bug-tight-store-never-mends.md),
[false lateness of erasure](bug-erasure-falsely-late.md), [one unreadable post](bug-damaged-post-stops-other-questions.md), [a cut matcher](bug-cut-matcher-stops-sleepers.md), and [a quick, broken gateway](bug-java-keeps-to-quick-broken-gateway.md).

**Fixed at the limits,** each by a test, and all together [at full size](market-in-full-0.7.md). The small cases that first showed them were mostly not run again: [late sweeps](bug-late-sweeps-stop-fills.md), [rebuilds under load](rebuild-joins-at-the-present.md),
[a served copy that waited for a replay](bug-served-copy-waits-for-replay.md), [second copies](bug-second-copies-replay-for-minutes.md), [a read after a rebuild](bug-rebuilt-read-waits-for-wake.md), [a slow leader](bug-slow-leader-stays.md),
[a returning log node](bug-returning-log-node.md), [one crowded follower](bug-readers-crowd-one-log-node.md), and [callers who were blamed for the log](bug-door-blames-callers.md).

**Partly fixed:**

- [The first router to return](bug-first-router-takes-all-sets.md) no longer runs out of heap, but results had not come back 45 s later, with 32 processes on three cores. A reader of that fix found two likely causes.
  `TableRoom` turns standbys away only down to 75% of the heap, while wakes stop at 62.5%. And a matcher that is turned away waits `DEAF_MILLIS` for each set.
- [A cold cluster's refusals](bug-cold-cluster-refuses.md) are fixed in the model, for loads under a quarter of a warm node.
- [The door](door-by-reports.md) waits for the log's credit, but still goes by prices, and has 59 constants where it had 54.
- [A batch that cannot fit whole](bug-batch-of-searches-never-fits.md) is cut only for the routers' room.
- [Areas](bug-area-forms-refused.md) may be features, but files of polygons and real districts are still refused.

**Not reached, with a test:** a broad search that fails those beside it, clients that leave a stream of alerts while a shard is down, two repeats on resume, and all older known issues.

**Not reached, with no test yet:** [a starved gateway's streams](slow-gateway.md), [an overload's waits](timing-the-limits.md), [the weakest shard](mass-wakes.md), an import of alerting searches, long lists, and late readers who delay live ones.
Nor were these: full matcher disks in old stress seeds, a single server's slow restart, the JavaScript client beside a frozen gateway, the first reader of changes, 503 for posts when two clocks are slow, alerts and sleep in the fault tests and in `HostileLoadIT`,
the fault tests at large positions, unreadable sectors in the tests of matchers and the store, and the two loosened checks of sleep in the simulation.

## Targets

The figures at full size are from [one run](market-in-full-0.7.md) of fda73ab5, on good hosts. The two runs before it, of earlier builds, failed the gate beside a gateway that lacked half its cores.

| Target | 0.6.0 | Now |
|---|---|---|
| `market` in full passes its gate, with a p99 of 300 ms on 25 cores | Failed, on 31 cores | **Met once:** 288 ms on 22.3 cores. The clocks' error of up to 141 ms is larger than the margin |
| The same with 150 ms on 16 cores | | Missed |
| `market` on one machine passes every run, with 300 ms and 0.8 of the CPU | 1 of 3; 761, 1,155 and 818 ms | **Missed:** 1 of 3; 1,305, 836 and 241 ms; 0.99 of the CPU |
| A million sleepers wake in 45 s, and others stay within 2 s | 270 s | **Met:** 36 s. The bench has no others then, so that half is not measured |
| The leader spends 2 µs on a position | 4.5 | **Missed:** 3.4 |
| With no store, one machine is no worse | 231, 91 and 99 ms | **Met:** 98, 98 and 87 ms, on as much CPU |
| 300 matchers pass their gate, with a fan-out of 12 and a balance of 1.2 | Failed twice. [A later build](300-matchers-0.6.md) passed once | **[Failed](300-matchers-0.7.md)** beside starved gateways, and a regression is not ruled out. 10.4; 1.20 |
| Writes wait 1 s and changes 2 s for a lost leader; gateway; store node | 7.9 / 15; 1.9 / 2.6; 0.9 / 1.0 | **Met:** 0.5 / 0.5; 0.8 / 1.4; 0.3 / 0.7 |
| 2 s when two matchers lose their disks | 158 s | **Met:** 1.2 / 1.0 |
| 2 s when a machine has half its cores | Missed | Met when the node is held to fewer cores: 0.4 / 0.5. **Missed** when a host withholds a gateway's in a surge |
| At twice the capacity, what is acknowledged shows in 2 s, and all is fresh 5 s after | Over 170 s, with no recovery | **Missed:** 5.6 / 13, and fresh after 2 s. On one machine, 23 to 27 s, and fresh after 16 to 18 |
| All is fresh 60 s after everything stops | Missed | **Missed:** served after 50 s, and not fresh after 93 |
| A new cluster refuses nothing | 429 in 4 of 13 starts | Not measured |

## Noticed and left

- **What the fixes cost was mostly not timed**: `RecordKind` on the hot paths, the level in each write, former searches, the weighing of sleepers, and a single server's second sync and plain reads. `single.md` has the figures of 0.6.0.
- **The changes for the limits had one tester, on fe414674.** Eight runs with overlapping faults found no loss and no wrong result or alert, but six ended with flags: known repeats, faults that the checker did not know of, nodes of 0.6.0, and edits of an expiry alone that were
  called `moved_up`, which the manual allows. Nobody has tried a finalize under load, a restore with stubs, or the door and the hand-over of the lead. Once, with every node on 0.6.0, the JavaScript client's `progress` seemed to hide a result. That was not traced.
- **Looser tests:** [the model's sleep of all](tests-that-hung-on-timing.md), one more fill in `RebuildsTest`, and a slower leader in `SuccessionTest`. `SweepTest.aLaterExpiryPassesAHeap` and one case of `FairShareTest` went with their rules.
  `RollingRestartIT` still leaves out 429s from before its first restart.
- After a rebuild, results sleep for a while even where none may, and wake only if all fit. An overtaken edit still sends the rest of its batch again. The Kafka sink's two more trips for a poll were not timed.
- A thread's processor time leaves out what a host withholds, so the planner and a gateway's linger take a starved machine for an idle one.
- A sleeper counts 2 to 15% more in a matcher, and in routers too. Forty million take 50 to 63% of the room of 18 matchers. Six store nodes on three hosts admit half as many searches that alert.
- **Three promises moved.** A pause no longer drops unsent alerts, since none may be missed. A late reader can get 410 once a day's changed searches outgrow the heap. After a fast clock and restarts, old feed can be erased up to half of `erase_seconds` later, which no test shows.
- **The last fixes were only read by a tester**, and not run by one: sleepers' room, the store's erasure and questions, the second half of the alerts' heaps, the second copies, and the Kafka sink.
- `WakeTest.theFirstResultDoesNotWaitForTheWake` and `FillFloodTest.aSlowMomentOfTheStoreLeavesNoQueueAtTheDoor` failed on one commit and passed on a later one, with no change meant for them. They hang on their one seed's timing, and the second shows a door that can stay shut for half a second. `RoutesTest` has such a case too.
- The seeded storms are easily shifted: three seeds failed after the last changes. Two were faults of the system that no seed had reached, so more seeds would find more. One is in [results held for a sweep](bug-stale-clocks-hold-results.md), and one in [the trimming of the feed](bug-slow-clock-trims-alert-feed.md).
- A put that follows an overdue post is charged to its writer without the remove.
- `Recalls.dateIfUnseen` and `Recalls.ask` are outside any budget of bytes. The store's queues were audited only for alerts and questions.
- Hiding short tokens lets a 404 tell whether its path held one, so guessing one is up to 50 times as fast.
- A cluster that 0.6.0 restored with half a changed search keeps that half. An old search without a language keeps its old spellings, so its `d'une` still finds "dune".
- `forward` still repeats a 2xx that has an empty `Content-Length` or an invalid header. The sink makes a dead letter of PostgreSQL's `infinity`, and of `Ford` once that field has had `RAV4`.
- `bench alerts` still accepts either version of a changed search.
- From reading: a matcher with a fast clock can keep sleep off for good, one failed measurement of a disk counts as no space, and a segment that spans a leap may stop pruning by age.
- `backup` without keys, against nodes that have them, fails only after 300 s. Replacing both store nodes of a two-host cluster at once cannot finish.
- Of the manual's contradictions, only those on the pages that the fixes touched were settled.
