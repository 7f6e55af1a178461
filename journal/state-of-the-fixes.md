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
| The bench | [Its gate](bug-gate-misjudges-expiries.md) |

### Still open

| Bug | State | Expected-to-fail test |
|---|---|---|
| [A changed search's first form stays](bug-first-search-stays.md) | The location is shown impossible. The rest is designed, and **not tried** | yes |
| [A ruined shard keeps the log's feed, or erases nothing](bug-scar-stops-erasure.md) | One of three cases is fixed. One attempt at the feed failed, and three designs are untried | yes |
| [An expiry is told as `unsubscribed`](bug-moved-group-forgets-expiry.md) | Fixed for moves and restarts. **Not reached** for rebuilds, or after 16,384 more | for the last |
| [Late readers, and changes from before level 4](bug-late-reader-later-search.md) | Impossible for what 0.6.0 did not keep. **Not tried** for the time between the restart and the finalize | no |
| [A put after an outage, before level 4](bug-overdue-after-outage.md) | Log nodes of 0.6.0 would answer it otherwise | no |
| An ended search that no node can read gives late readers 410 | Not reached | no |
| A false `new`, if a 0.6.0 store node answers for an unreadable renewal | From reading. To wait for level 4 would keep the likelier missed alert instead | no |
| [A stale clock's posts are trimmed early](bug-slow-clock-trims-alert-feed.md) | What the fix left | yes |
| [The sink and a rollback of one second](bug-kafka-reads-on-after-old-disks.md) | What the fix left. That was tried only on stand-ins | no |
| An import passes over `valid_until` | Not reached | yes |
| A subscribe token reaches any search whose id it knows | Not reached | no |
| Rewording once showed an old match as `new` | Only read, and not reproduced | no |

**Shown impossible:** [a matcher's folder of 0.1.0](bug-unproven-matcher-folder.md), [a decimal that is spelled like a word](bug-kafka-misreads-change-feeds.md), [a later load of an older file](bug-stalled-load-undoes-later.md),
[the cause of a put that differs from an unreadable post](bug-unreadable-post-old-words.md), and [rare elisions and units](bug-elisions-and-generations.md).

## Crashes and stalls

**Fixed:** [results held after clocks went back](bug-stale-clocks-hold-results.md) (by the simulation alone), [changed searches that ended matchers](bug-changed-search-stops-matchers.md), [founded ones that did](bug-founded-search-stops-matchers.md), [a refused backup](bug-new-store-refuses-backup.md), [a bad sector](bug-bad-sector-stops-single.md),
[dropping keys](bug-single-cannot-drop-keys.md), [a cluster's backup in a single server](bug-cluster-backup-outgrows-single.md), [its starts](bug-single-server-starts.md), [sleepers' room](bug-sleepers-room-given-out-again.md) (three of its six cases were not rerun),
[large watches](bug-watch-of-large-sleepers.md) and [reads](bug-sleeper-reads-kill-nodes.md), [alerts' heaps](bug-alerts-overfill-heaps.md), [their feed on a short disk](bug-alert-feed-starves-store.md), [a smaller log disk](bug-smaller-log-disk-never-rejoins.md),
[open files](bug-small-retention-exhausts-files.md), [a chased trimming](bug-alert-reader-chases-short-disk.md), [a hole](bug-alert-reader-waits-at-hole.md), [large searches](bug-large-searches-close-cluster.md), [a tight store](bug-tight-store-never-mends.md),
[false lateness of erasure](bug-erasure-falsely-late.md), [one unreadable post](bug-damaged-post-stops-other-questions.md), [a cut matcher](bug-cut-matcher-stops-sleepers.md), and [a quick, broken gateway](bug-java-keeps-to-quick-broken-gateway.md).

**Partly fixed:**

- [The first router to return](bug-first-router-takes-all-sets.md) no longer runs out of heap, but results had not come back 45 s later, with 32 processes on three cores. A reader of that fix found two likely causes.
  `TableRoom` turns standbys away only down to 75% of the heap, while wakes stop at 62.5%. And a matcher that is turned away waits `DEAF_MILLIS` for each set.
- [A batch that cannot fit whole](bug-batch-of-searches-never-fits.md) is cut only for the routers' room.
- [Areas](bug-area-forms-refused.md) may be features, but files of polygons and real districts are still refused.

**Not reached, with a test:** [a cold cluster's refusals](bug-cold-cluster-refuses.md), a broad search that fails those beside it, clients that leave a stream of alerts while a shard is down, two repeats on resume, and all older known issues.

**Not reached, with no test yet:** late sweeps that stop fills, rebuilds under load, a slow leader, the weakest shard, an import of alerting searches, long lists, and late readers who delay live ones.
Nor were these: full matcher disks in old stress seeds, a single server's slow restart, the JavaScript client beside a frozen gateway, the first reader of changes, 503 for posts when two clocks are slow, alerts and sleep in the fault tests and in `HostileLoadIT`,
the fault tests at large positions, unreadable sectors in the tests of matchers and the store, and the two loosened checks of sleep in the simulation.

## Targets

None was measured on this release, so these are the figures of 0.6.0.

| Target | 0.6.0 |
|---|---|
| `market` in full passes its gate, with a p99 of 300 ms on 25 cores | Failed. The surge waited 38 s, on 31 cores |
| `market` on one machine passes every run, with 300 ms | 1 of 3; 410, 1,256 and 1,280 ms |
| A million sleepers wake in 45 s | 270 s |
| The leader spends 2 µs on a position | 4.5 |
| 300 matchers pass their gate | Failed twice. [A later build](300-matchers-0.6.md) passed once |
| Writes wait 1 s and changes 2 s for a lost leader, gateway or store node | 2.3 and 2.5, and 7.9 and 15 at its return; 1.9 and 2.6; 0.9 and 1.0 |
| Others wait 2 s when two matchers lose their disks | 158 s |
| At twice the capacity, 90% of that is acknowledged | At 1.2 times, writes waited over 170 s |
| No slow machine sets the pace; all is fresh 60 s after a power cut; a new cluster refuses nothing | All missed |

## Noticed and left

- **What the fixes cost was mostly not timed**: `RecordKind` on the hot paths, the level in each write, former searches, the weighing of sleepers, and a single server's second sync and plain reads. `single.md` has the figures of 0.6.0.
- **Capacity was not measured at full size.** A sleeper counts 2 to 15% more in a matcher, and now in routers too. Six store nodes on three hosts admit half as many searches that alert.
- **Three promises moved.** A pause no longer drops unsent alerts, since none may be missed. A late reader can get 410 once a day's changed searches outgrow the heap. After a fast clock and restarts, old feed can be erased up to half of `erase_seconds` later, which no test shows.
- **The last fixes were only read by a tester**, and not run by one: sleepers' room, the store's erasure and questions, the second half of the alerts' heaps, the second copies, and the Kafka sink.
- `WakeTest.theFirstResultDoesNotWaitForTheWake` and `FillFloodTest.aSlowMomentOfTheStoreLeavesNoQueueAtTheDoor` failed on one commit and passed on a later one, with no change meant for them. They hang on their one seed's timing, and the second shows a door that can stay shut for half a second. `RoutesTest` has such a case too.
- The seeded storms are easily shifted: three seeds failed after the last changes. Two were faults of the system that no seed had reached, so more seeds would find more. One is in [results held for a sweep](bug-stale-clocks-hold-results.md), and one in [the trimming of the feed](bug-slow-clock-trims-alert-feed.md).
- A put that follows an overdue post is charged to its writer without the remove.
- `Recalls.dateIfUnseen` and `Recalls.ask` are outside any budget of bytes. The store's queues were audited only for alerts and questions.
- Hiding short tokens lets a 404 tell whether its path held one, so guessing one is up to 50 times as fast.
- A cluster that 0.6.0 restored with half a changed search keeps that half. An old search without a language keeps its old spellings, so its `d'une` still finds "dune".
- Python rounds `9007199254740993.0` in a `where` that it sends back. `forward` still repeats a 2xx that has an empty `Content-Length` or an invalid header. The sink makes a dead letter of PostgreSQL's `infinity`, and of `Ford` once that field has had `RAV4`.
- `bench alerts` still accepts either version of a changed search. A `PUT` revives a search that is overdue but not yet swept.
- From reading: a matcher with a fast clock can keep sleep off for good, one failed measurement of a disk counts as no space, and a segment that spans a leap may stop pruning by age.
- `backup` without keys, against nodes that have them, fails only after 300 s. Replacing both store nodes of a two-host cluster at once cannot finish.
- Of the manual's contradictions, only those on the pages that the fixes touched were settled.
