# Rewording old posts in a running cluster

**Problem.** After an upgrade, a store's posts kept the words of the release that took them, so a new search for `levis` missed an old "Levi's". Only a backup and a restore mended that
([the history](bug-old-spellings.md)). Three things must survive a mend: every result is exact as of its position, nobody is alerted, and a search without `existing` gets no post from before it.

The options were weighed against the code. Only the last was built.

| Option | Why it lost |
|---|---|
| A new kind of record, which rewords a post and keeps its position | Clients would notice least. But a position names one record everywhere: in the store's segments and digests, its recent past, a matcher's bodies, and the log's fences of edits, sweeps and fills. Each would need two versions |
| Put the post again, as a sender would | It alerts, and enters younger searches |
| The same with an [origin](expiry-is-no-news.md), as for a new expiry | No alert, and no change to any role. But it still enters younger searches |
| **That, and the post says since when it counts** | Chosen. The log, the routers and the alerts need nothing new. The engine, the store's search and two filters of shared answers compare `since` with the subscribe, in place of the position |

A store node goes through its live posts by position, splits each again, and sends an ordinary fenced edit for one whose words differ. So a sender's edit, renewal or withdrawal that comes between wins, and one that
was looked up earlier is looked up again. The planner ends the warning once a live holder of each shard has been through it. The restore's own respelling is gone, since a restored cluster now mends itself.

**What a new position nearly broke.** These were found by reading all who compare a post's position with anything.

| Who | Would have | Now |
|---|---|---|
| The nightly load, after a restore | Taken a sold listing that came back for one that somebody had put since, and left it live | The post keeps where it was last put, and shows that as `renewed_position`, which old importers already read |
| A store from a conversion, with several live posts under one id | Swept the others, as older than the reworded one | A reworded post supersedes none, and a `GET` takes the latest by `since` |
| A `PUT` with no key | Counted the rewording as another write, and got 428 in one more case | The log leaves no such trace |
| A post that is overdue | Entered results anew after its end | It is left to the sweep |

**Why every holder reads all its posts.** A node's status has no place for "done with this shard", only a figure for the node. To let the first live holder alone do it would need that, and an agreement on who is first.
So the posts are split up to three times, and written once. Two holders that meet in one shard cost each other stale edits, and nothing else.

**Cost.** A rewording takes three positions, and the post 24 bytes more. It loses a tie against a post at the same place that it used to win. A search without `existing` that is younger than a reworded post must read that
post to refuse it, since the store's boxes know only positions.

**A wrong guess.** The simulation's checker of `/v1/changes` failed 7 seeds of 10 at first, each time for a reworded post that was `moved_up` though its origin lay past the last `progress`. None was a lost alert: in five
the reader had been told of the origin in a round that had no `progress`, and in two the old words had not matched. The checker now asks just that.

**Tests.** `RewordingsTest` finalizes a loaded cluster and rewords amid storms, with readers of changes and alerts. `RespelledStoreIT` does it on what the real 0.4.0 and 0.5.0 stored.
With the engine's test of `since` taken out, four seeds of four failed. With that of a shared question taken out, none did, so `RoundTest` and `SurveyTest` now have reworded posts.
No test has a reworded post beside another with its id, or a keyless `PUT` after one. The pace was not timed on a large store.
