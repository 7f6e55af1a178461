# Old subscriptions and posts kept their release's spellings

**Found by** reading the manual, which stated it as a limit.

**How it showed.** A subscription to `1.9 tdi` that 0.3.0 had stored went on missing "1,9 TDI", also after its cluster was given a store. And an old post that the conversion had amended could not be found by new searches, in the very spellings that the new rules had gained.

**Cause.** The conversion copied subscribes as they were. To keep results unchanged, it barred keywords on a post, which hid the post from every search with them.

**Fix, for a conversion.** Subscribes are split again too, and every post gets all of today's words. "No result changes" then seems to conflict with "nothing is missed": an old search must not gain a post that a new search with the same keyword must find.

| option | verdict |
|---|---|
| Let results gain and lose by today's rules | Simplest, but it breaks a promise of the restore |
| Split subscribes again, and bar as before | Far more posts would be barred. One old `iphone13` would hide "iPhone 13" from every new `iphone` |
| **Mark the pair** | Kept. The post gets a word that nobody can type, and the subscription has it in `none`, or as a keyword. It needs no format, so any node of 0.4.0 judges such records alike |

Subscriptions that had the same words share a mark, so that a post needs few. One with a keyword that is now refused keeps its old spellings beside the new.
Each round of the conversion finds 1,024 passed-over posts for each shard and subscription, so one that passed over many more takes more rounds.

**Tests.** `AmendmentsTest` and `StoreFoundingIT.postsKeepTheirMatchesUnderNewerRulesAndBesideOthersWithTheirId`.

**Cost.** An amended subscription has a filter. The conversion was not timed again.

## An upgrade in place

It concerns subscriptions from before 0.4.0, in a cluster that has no store or got one from 0.4.0. These were weighed against the code, and the last was built.

| option | obstacle |
|---|---|
| A matcher respells what it loads | A group's copies load at different positions, and would differ from there on |
| Every copy respells at `finalize` | An engine has only the old words, which have lost the hyphens, `&` and fractions. The typed keywords are on disk, and a step of the feed cannot wait for a disk |
| New posts carry the old spellings too | Each post would grow for good, and the old `½ zoll` is just `zoll` |
| `restore` respells the groups' checkpoints | It leaves out upgrades in place. A group that is made again from a whole feed would get the old words back, and until `finalize`, so would a machine that 0.4.0 restores |
| A record that gives one subscription new words | Sound, and the way to go. Routers must keep the old terms' boxes for copies that replay, an engine must end its batch at the record, and a give-up's remnant may not be rewound past it. Something must also read every subscribe to find the old ones |

**Fix, with no store.** The record is a *respell*, of format level 2, and `nearwatch respell` writes it. The command copies the groups as a backup does, splits each subscription's typed keywords again, and sends what the engine lacks.

| obstacle | answer |
|---|---|
| Routers must keep the old terms' boxes | A respell only adds. A later summary then has every term that a replaying copy needs. It also makes the record safe to send twice |
| An engine must end its batch there | It pushes the earlier posts, replaces the subscription's block round the same result, and goes on |
| A remnant may be rewound past it | Accepted. The remnant can then gain a post that came a little before the respell, and that mentions the keyword. All copies start from the same remnant |
| Something must read every subscribe | A command, and not the matchers. They would need the splitter, and would read all their bodies again at every start, or need a format to say that they are done |

A conversion let subscriptions with the same words share a mark. Two that were respelled at different positions can now differ about a post, so one of them then gets a mark of its own.

**Tests.** `StoreFoundingIT.withoutAStoreOldSearchesGetTodaysSpellingsToo` was the known bug, and runs the command on real processes. `RespellTest`, `EngineSeedsTest.theyAreWithRespellsAmongThePosts`, `FencesTest.norHasOneARespell` and `AmendmentsTest.oneThatWasRespelledEarlier…`.

**Cost.** One more step in an upgrade, with the disk and the traffic of a backup. It was not timed on a large cluster. A subscription keeps any false matches of its old spellings, such as "Zoll" for `½ zoll`, and `all` and `none` are not respelled.

## A store that 0.4.0 made

**Fix, by a restore.** Every group is rebuilt after a restore, so the store's records can change there. `TodaysWords` gives a subscribe the spellings that it lacks, and a post from before the last leap today's words, unless it has a mark of this release. Only segments with such a record are written anew, with a salvage's code. A backup of level 1 is left alone, since 0.4.0 may restore the other machines.

| option for a running cluster | obstacle |
|---|---|
| A respell, as with no store | The store has the subscribe in a segment that never changes, so the next rebuild would bring the old words back. It would take a second kind of doc, as a renewal is, in every scan, mend and backup |
| A rebuild respells what it adopts | The plan does not say at which level a group was born, so two copies could differ across a `finalize`. Nor does it mend the posts |
| Put the hidden posts again | Each would alert its subscribers anew |

**Test.** `RespelledStoreIT`, on a store that the real 0.4.0 made. Its known bug shows what is still open: a cluster that is not restored.

**Cost.** A restore of a store node splits every subscribe again, and the posts from before the last leap. That was not timed on a large store. Unlike a conversion, it can change old results.

## Without an operator

0.6.0 changed spellings again, so every upgraded cluster has old ones, and nothing said so. The plan now notes that a `finalize` crossed such a level (`OldSpellings`), and `status` warns until that is cleared. A respell names its run of words, so `all` and `none` are mended too. The command `respell` is gone.

| who respells, with no store | verdict |
|---|---|
| `finalize` runs the command | It has only a gateway's URL, and level 1 now ends with no command at all |
| The planner runs it | It would copy the whole cluster to a node that has no disk of its own, unasked |
| **Each matcher, for its live copies** | Chosen. It has the subscribes and the engine. The objection above was the lack of a format to say that it is done, and the plan now has one |

A matcher says in one status which groups are live, and that it has been through all of them. That stays true of a group wherever it moves, so the planner needs no fresh roster to end it. Tested by `FinalizeTest.oldSubscriptionsAreRespelled…` and on folders of the real 0.5.0 by `StoredFeaturesIT`. It was not timed on a large cluster.

**The restore missed the newest old writes.** A backup took each shard's last checkpoint, and had what followed only in its feed, which a restore replays as it is. So a backup made right after `finalize` left some posts with old spellings, and the warning ended all the same. That showed in two runs of three from the real 0.5.0. The tests had passed since their writes were all in checkpoints. While a plan has old spellings, a backup now asks for checkpoints from past its own start. To respell the feed instead would change its checksums.

**With a store it is still open.** The restore now also respells `all`, `none`, posts with marks and posts after the last leap (`RespelledStoreIT`). A running store could be mended, but not cheaply: the obstacles above stand for subscribes, and all copies of a shard would have to rewrite their posts at one position of the feed, and every result that one of them then enters be filled again. To refuse the `finalize` instead would deny every 0.5.0 with a store its upgrade in turn, for matches that it never had.

## A design for a running store

**This was written before any of it was built.** It came from reading the engine, the log and the store's design. It changes all three, the rebuild and the dates of `/v1/changes`, and the time to prove that in the simulation was lacking.

Today the log rejects a respell if the plan has a store (`FeedState`), and `Respells` passes over a subscription with spares. Lifting those two checks would be wrong. A list must hold every live match within its reach, and old posts with the new spelling would be missing from it until some fill or rebuild let them in.

| where the new words live | verdict |
|---|---|
| Worked out from the subscribe by whoever reads it | No change to the store. But a rebuild must know whether each subscription had been respelled at its step, and every later release must keep this one's splitter. It cannot serve an edit of a search |
| **In the store, as the subscribe's later version** | Preferred. The record is [kind 13](format-level-3.md), with a whole subscribe. Rebuilds and backups then get the words as they get any subscribe's, and an edit in place is the same record |

| part | what it must do |
|---|---|
| Writer | `Respeller`, at its present pace, and only where `Engine.gainsBy`. The first live holder writes and the others step in later, since a second record now costs a second fill |
| Engine | Replace the subscription's block, empty its list, and open a widen at the record's position (`Reaches.awaitFill`), in place of any that is open. A fill for the older widen must then count for nothing. The step belongs among a tick's changes, before its removes and posts. Since the list is filled anew, the batch need not be parted there |
| Rebuild | Shards answer at or past the step, so two holders may adopt different versions. They agree again only if the engine's step resets the subscription **even when its words are the same**, and the replay from the log includes the record |
| Store | Keep the version under the subscribe's position, in that position's shard, through merges, mends, grafts, digests and erasure |
| Questions | A fill's question carries the subscribe's bytes (`Question`), so a matcher must have the later version's, also after a restart or a move. A recall of a tick before the record needs the earlier version |
| Routers | Nothing new while words are only added. An edit that drops a term leaves a replaying copy without its posts, so that copy is inexact until the record |

**The hard part is `new`.** A fill dates what it brings as `WAITED`, and a recall then tells what the reader had. Where there is no recall, such a match counts as `new`, so that no alert is lost. There is none while a result has waited for over 1 s or over 4,096 wait, and a mass respell makes just that likely. To call every post from before the record `moved_up` would lose the alert for one that came just before it. So the engine must keep the old list's positions and dates until the fill, in its snapshot too. A match that was in that list gets its date back, and any other from before the record is `moved_up`.

**What the simulation must show.** Every copy equals a brute-force result that uses each subscription's words as of that position. The record falls amid an open widen, in the tick of a remove, between a rebuild's step and its shards' answers, before a restart and before a backup. And no post from before it is `new` twice, also with fills over a second late.

### Subscriptions in a running store

Kind 13 was then built, as a *revision* (`Revision`, `Revisions`). It differs from the design above in these ways.

| part | designed | built, and why |
|---|---|---|
| Store | The version lies under the subscribe's position | It is a doc at its own position, found as a renewal is. Segments are in the feed's order, and mends, grafts, digests and loans from the feed all go by position, so none of them changed |
| Writer | One holder writes, and the others step in later | All write. A revision names the version that it was made from, and is void on any other. So a second one costs no fill, and a late one cannot undo a user's edit |
| `new` | The engine keeps the old list until the fill, and gives dates back | It keeps only the revision's position. A date that is given back is wrong: a recall may have shown a reader a result without that match, and the next delta would lack its body. The cause needs no list. A post from before both the revision and the reader's position was sent, or was no match then, so it is `moved_up`. A later one is `new` |
| Recalls | Of a tick before the record, with the earlier version | None is made, and that reader waits a round. A recall from before the record to after it gives the result, and no dates |

**A trap that the design had missed.** Any copy may write a widen however late, and routers open only the terms that it names. So an old version's widen would move the reach out for new terms whose boxes stay narrow. The engine passes it over.

**Tests.** `RevisionsTest` gives subscriptions wholly other searches in storms, amid widens and rebuilds, with late widens and late fills. `RevisedSearchesIT` starts from folders of the real 0.5.0.
Seeds 1 to 35 passed. Three rules were then taken out in turn. Without that for `moved_up`, or that for a recall across a revision, all seven cases failed. Without that for late widens none did, so `RevisionTest` plays it by hand.

**Cost.** One fill for each subscription that gains a spelling, and up to 44 bytes of heap for good. It was not timed on a large cluster.

### Old posts

Some merely have their release's words, as an old "Levi's" that `levis` does not find. Others were spoiled when 0.4.0 made a store, and have keywords barred. Both need other words under a live position.

| option | obstacle |
|---|---|
| Put the post again | It gets a new position, so it enters younger searches without `existing`, and alerts them |
| Each shard rewrites its posts at one position, and all groups are rebuilt | Every result waits for a fill at once. That is a restore in all but name |
| The store reads old posts by today's rules | Lists that were filled earlier lack them, so a result would depend on when it was last filled. A remove must also have the words by which its post entered |
| Searches get the spellings of old posts too | `levis` would need each place where an apostrophe might have stood, and a bar would still hide the post |
| A record that rewords one post, and keeps its position | No obstacle of principle was found. It is routed as a remove with the old words and as a post with the new, and is offered as a fill's posts are. But the store's index and its recent past need both versions, and the log must refuse the edits, sweeps and fills that were looked up before it |

What was built in the end is a mend of the first option: see [rewording-posts](rewording-posts.md). That closed the bug, and the restore no longer respells.
