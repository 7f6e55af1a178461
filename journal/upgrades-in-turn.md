# Upgrades in turn

## The problem

Through 0.3.0 an upgrade stopped every node, and a restart of everything at full size gives no results for about 90 s.
Reading the code showed four causes. Each link took one exact version. A log leader proposed its own build's rules, so
the first new leader stopped every old follower. Audits ran only at the newest rules. And nodes acted on 27 of each
other's metrics, which they looked up by name, with 0 for a missing one.

## The design

The plan holds one format level, and the record that raises it comes in the feed before anything of the new level. So
whoever follows the feed or the plan meets it first, and stops there if it lacks the level. Links do not wait for it:
they store nothing, so each takes the newest version that both ends have.

These options were weighed by argument, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The level of older disks | 1, the same as 0.4.0's | A level of their own. 0.4.0 would have had to write 0.3.0's formats, for a mixed cluster that 0.3.0's links rule out anyway. Filters would have been refused until a `finalize` that nobody expected |
| How many levels | One | One for each format. There are over 30, and only the combinations of releases would ever be tested |
| Who raises it | The operator | The planner, once all nodes are new. The way back would end with the last restart, before the release had shown its faults |
| A node that is down | It blocks `finalize` | Going by its last report. The likeliest reason to be down during an upgrade is that its release is being changed |
| The log's rules | The state machine takes them from the plan's level | The leader proposes those of its level. A new leader may not have applied the raise, and the rules would go back for some entries |
| Keeping old releases out of a folder | An empty file, checked before the folder is locked | Each file's own version alone. A node opens and tidies other files before it comes to the new one, and a gateway has no files |
| Making writers obey | `Format.write` throws for a format with several versions, and a test pins those of level 1 | Passing the level to every writer now, where all would ignore it |
| Figures that nodes act on | The enum `Signal`, with pinned labels, sent with the other figures | 27 fields of the status. They would be in the leader's rosters, from which [figures were removed](log-headroom.md) for their size. And an old log node passes on a figure that it does not know, but could not pass on a field |
| Settings that an old release does not know | Refused by name, as before | Ignoring them, which would ignore typing errors too |

## The race that stays

A node can be restarted on the old release between the roster's last word and the commit. Having every node promise first
would not end that, since an operator can start an old program at any later time too, with the same outcome: the node
stops at the raise, and comes forward on its folder. `FinalizeTest` runs this, and cuts the leader's power at seven
moments of a `finalize`.

## Wrong guesses

- *Matchers see every plan record.* Routers sent them only the steps that retire their groups, so an old matcher that was
  cut off from the log would have been fed new records. The raise is now sent too.
- *A link has two ends.* The plan's relay and the writers' detour pass bytes on unread, so the far node has no say in the
  version. Those links speak the version of the level, which every node has.
- *The roster knows the highest level.* A gateway that has just started has no roster, and would have answered that there
  was nothing to finalize. It now counts its own release.
- *The level only rises.* A forced recovery can lose the raise. So a folder's mark only rises, but writers follow the plan,
  and a log node's greeting only checks and marks.

## The test

`UpgradeIT` builds a second package from the sources and a patch, in about 10 s. A format that exists only for tests would
have been simpler, but both releases would then have had its reader, and the old one's refusals would be pretence.

Its first form restarted every node three times at 200 posts a second. It passed, in 518 s on three cores of a busy machine,
with 475,839 checks of results and none failed. Restarting one node of each role takes 35 to 40 s there, most of it in
starting JVMs. Seven such restarts at 60 posts a second took 444 s, and five, with smaller surges, 377 s. A minute of that was
the recorder reading its posts back one at a time. With that done side by side, it took 392 s on two cores.

Ratis's own messages are outside all this, and the test has the same Ratis on both sides.

## Only from the last release

0.6.0 no longer runs beside 0.4.0, whose `/v1/changes` [misses matches](upgrade-test-and-old-changes.md) in code that cannot be mended. Three links lost their old versions, and the store its care for old peers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How an old peer is known | A greeting now ends with the sender's highest level, which earlier releases neither send nor read. Without it, a peer is refused until the node has met a level above 1 | The roster, which comes only after a log node has joined Raft. Dropped versions alone, which leave most links open and give no step to take |
| A 0.5.0 at level 1 | Refused too | Letting it in. Its greeting is that of 0.4.0, and such a cluster may still have nodes of 0.4.0 |
| Who ends level 1 | The planner, at once, and even while it is paused or a node is down | The operator. No old node can be linked, so there is no way back in turn to keep, and until then fences are ignored |

The branches that keep level 2's records out of a log at level 1 stay, since the new nodes run at that level until the planner's first round.
