# What the simulation found

No seed has yet found a wrong result, a lost write or a position that went back. It found one way to
lose results, one broken order, one false refusal, and three ways to be stale while saying "healthy". A seed names a
history only on its commit, so each seed here failed on the commit before its fix.

## Bugs

| Found by | Promise | Cause | Fix |
|---|---|---|---|
| Seeds 2, 21, 161: 26 of the first 500 | `HEALTHY_MEANS_FRESH` | A matcher that loses power closes no link. It was back and reported live within a second or two, while gateways sat out the link's 5 s of silence. Where it had the only copy that they knew of, reads and streams stood still | A gateway redials a matcher after 1.2 s of silence. All 26 then passed |
| Seeds 597 and 2721, of 4,000 | `THE_CLUSTER_HEALS` | The planner counted only undrained matchers when it chose the number of copies. One of three matchers was drained, died and was forgotten; draining a second then took every group down to one copy, without a word; and one old disk lost them for good. Draining one of two matchers would have done the same | A drain never lowers the number of copies: it waits for another matcher. `RepairTest.aDrainNeverCostsACopyButWaitsForAnotherMatcher` |
| Seed 508, of 1,200 | `WRITES_KEEP_THEIR_ORDER` | Before the first plan the log stores a batch's posts and rejects its subscribes. The answer was lost, the plan came, and the resend stored the subscribes: positions 39, 32, 33, 40, 34, 35 | Until it knows a plan, a gateway refuses a batch whole if it is not all posts |
| Seed 13832 | `WRITES_ARE_STORED_ONCE` | A post was refused as a conflict, and then stored. Its request had been sent twice, and the other sending landed after a surge had pushed the key out of the window (300 positions in that seed, 16 million by default) | A conflict on a request that was sent twice is answered as unknown, as a full disk already was. A retry gets the conflict |
| Cutting each role from each other, one way | `HEALTHY_MEANS_FRESH` | Only a step could clear a route's "caught up". A route whose opening never reached the router took no step, so its matcher said "ready" for 5 s while 390 positions behind | The router's beats clear it, if the route has not moved in 500 ms and is behind. `HealthTest` |
| The same cuts | `HEALTHY_MEANS_FRESH` | Health is each node's word about itself, and a gateway cut off from the matchers had nothing to say. It answered every read with 503 and called the cluster healthy | A gateway reports that it is not ready while a group has been out of reach for 1 s, or a default read has waited 2 s. `HealthTest` |

The last two were not found by seeds. Reading `Health` suggested them, 5,200 seeds did not meet
them, and a loop over the 50 one-way cuts between roles met them in 6. Random faults overlap so much
that the cluster is rarely called healthy in a storm. Since the last fix, the check that no read
times out under a "healthy" gateway mostly tests that the gateway owns up to its own late reads.

## Making the seeds harsher

| Version | Seeds | Failed | Simulated s a seed | CPU s a seed |
|---|---|---|---|---|
| First, after the redial fix | 7,000 | 0 | 14 | 0.13 |
| Longer storms, smaller groups, crashes between two writes, unordered loss of names, congested links, small gateway limits | 1,000 | 0 | 30 | 0.29 |
| One seed in 12 with faults far apart and up to 75 s long | 4,000 | 2 | 38 | 0.38 |
| Cuts from a whole role | 1,200 | 1 | 39 | 0.50 |

The machine was shared throughout. The wrong guess was that denser faults would find more. The
crashes between writes, which looked the most promising, found nothing in 40,000 tries. The one bug
that lost data needed quiet: time for the planner to give a node up, and to finish its moves.

## Would it notice?

`PlantedBugsTest` plants its bugs from outside. As a second check, single lines of production code
were broken in a scratch copy, and the seeds run from 1 to at most 60.

| Change | First seed to fail | Promise |
|---|---|---|
| A default read takes the gateway's last position in place of a barrier | 1 | `POSITIONS_NEVER_GO_BACK` |
| `writeAtomically` does not sync | 1 | `THE_CLUSTER_HEALS` |
| A log checkpoint does not sync its segments | 1 | `THE_CLUSTER_HEALS` |
| The log trims to the matchers' positions, not their checkpoints | 1 | `THE_CLUSTER_HEALS` |
| A matcher stores no post bodies | 1 | `THE_CLUSTER_HEALS` |
| Neither side makes a read wait for the subscription's own position | 1 | `RESULTS_ARE_EXACT` |
| The same for a watch | 2 | `RESULTS_ARE_EXACT` |
| The planner drops a copy before its successor is durable | 3 | `THE_CLUSTER_HEALS` |
| A parent's checkpoint is deleted while a child rests on it | 4 | `THE_CLUSTER_HEALS` |
| A stale narrowing is not joined with later subscribes | 7 | `RESULTS_ARE_EXACT` |
| Only the gateway's half of that wait is removed, for reads or for watches | none | the matcher's half covers it |
| A hand-over does not wait for the holder's own checkpoint | none | |
| The log does not hold the feed for a copy that is not live yet | none | |
| A log checkpoint skips the first of its two syncs of names | none | |

Each of the last three has a second guard: the planner waits for durable copies, the matcher counts
a lacking copy in its durable position, and the other log nodes mend a missing segment. That is the
likely reason, but it was not shown, and 60 seeds may just be too few.

## A checkpoint that came back

Seed 795 lost ten groups at `6f4db46`, after a change to the gateways had shifted its timing. A power cut brought back checkpoints that a matcher had just
deleted, older than the trimmed feed. The plan then gave it those groups again, and it reported them as durable. The planner drops a copy for one that is
durable and "live or no further behind", and took a silent matcher to be at position 0. So it dropped a real copy for a useless one, and a later empty disk took
the last. A silent copy now gives way only to live ones. `RepairTest` holds that, since a seed's timing does not last.

## A request that was judged twice

Seed 2686 (with a hoarder, before this fix) gave a batch's first 32 writes positions from 1942, and the rest from 1642. The guess was the writer's resending after a full disk, but the writer
had done as designed: the log judged each write of a resent request anew. The two positions are just one retry window apart, so the first keys had been forgotten and were stored again, and the rest were still known.

That needs a tiny window, but seed 508 was the same fault by another door, and had been mended only at that door. A third needs no small setting: a subscribe is turned away from a closed group,
the answer is lost, and the group has split by the resend. The common cause is that two sendings of one request can both store something.

| option | |
|---|---|
| The writer calls outcomes that do not rise unknown | The feed would still hold them out of order, or twice |
| Resends are marked, and only they are checked | The first sending can be the one that arrives last |
| The log remembers requests | A second table, in every checkpoint |
| **A request stores nothing if any of its writes is found with the same attempt** | The retry keys hold that already. The pass that fetched them into the cache now also looks them up; its cost was not measured |

The other writes of such a request get an unknown outcome. An attempt has 16 bits, so one user's retry in 65,536 looks like a resend. The writer knows that it sent only once, and sends
that request again with new bits. Reading the code for the rest of the kind found one more: a rejection of one sending says nothing of the other, as with conflicts, so it is now unknown too.
`ResendTest` has all four. A request of which every key has been forgotten is still stored again, whole and in order, as the retry window allows.

After this fix, and those of [a dispute](log-forks.md#a-third-node-that-needs-a-copy) and of [bodies stored twice](room.md), no seed failed: 2,500 at `820bb6d`, 900 at `cc95512` and `ef6e05f`,
1,750 of `ChangesTest` at `ef6e05f`, and 750 at `cef5bd5` in which every matcher had a small disk. The three faults came once in 600 to 3,000 seeds with a hoarder, so their own tests are the better evidence.

## Choices

- **The truth comes from the commit, not from a reader.** A reader of the log can lag behind an
  answer, or be trimmed away. A fourth state machine on the modelled consensus knows each position
  first, so every answer is judged at once. That machine is production code, so the writers check it
  in turn against what they sent.
- **The production planner makes every change of plan.** It merges only after two cold minutes, so
  that wait became the setting `merge_after_millis`. Moves come from its own balancing, and from drains.
- **Only the modelled consensus is trusted.** A skipped sync therefore shows as a cluster that never
  heals, and not as a lost write.

## Full runs

| Commit | Seeds | Passed | Time on 7 threads of a shared machine |
|---|---|---|---|
| `7a538ed` | 1 to 10,000 | 10,000 | 744 s |
| `e3be3c3` | 10,001 to 20,000 | stopped early, after seed 13832 failed | |
| `8760c4f` | 10,001 to 20,000, in four parts | 10,000 | 686 s |

The first run covered 386,800 simulated seconds, 82,196 splits, 115,612 merges, 740,202 added copies and
2,424 surges, and checked 19.4 million streamed results, 11.2 million `progress` events and 10.9
million reads.

## A lost group that was moved for its load

Seed 6580 failed after unrelated changes had altered its history: a log node kept the feed for 105 s after every matcher was up, where 60 s is promised. No result was wrong.
The planner lets a copy leave before it is durable if its holder is about to make it by a split, and knew that by the holder being as old as the group. That is also true of a first group's
first holders, whose disks were gone. The new holder found no source, tried the feed from the group's birth, and for 70 ms reported that it needed position 14. One log node sampled that, and
trimming takes the least of a minute's reports.

Now only a group with parents may leave early. Leaving such a copy out of its matcher's durable position would also cover a repair that places a lost group, which can still put trimming off by
another minute. I did not, since the same figure decides which post bodies may be dropped.
