# After a recovery that lost a finalize, alerts were false

**Found by** a tester of upgrades, who forced a recovery from a log node that had died just before the `finalize`.

**How it showed.** The store kept two searches that had been changed since, one to alert and one to expire. At level 2 again, every edit alerted as `entered`, and the expired search stayed.

**Cause.** A leap takes the plan back, but not the store. A remove of level 2 has no attributes, and the log takes no search's expiry there.

| option | verdict |
|---|---|
| The leap raises the level to what running nodes have met | Atomic, but it misses a store that starts later, and needs a new item in an entry that an older node may read |
| The planner does it, from a new signal | Gateways would edit by the old level until the roster reached both |
| Make the alerts' `oldest` the last finalize | It loses alerts, and leaves the expiry |
| **A store node that has met a higher level repeats the finalize, and answers no lookup until then** | Kept. It is the one that holds the later records, and every edit needs its answer |

**Fix.** `LostFinalize`. It acts only after a leap, and only if every node that is up knows the level, since a folder could have been marked in another cluster.

**Cost.** Edits wait for one more commit after such a recovery. A store node that was down all through the finalize knows nothing of it, and holds none of the later records either. Until one that does is back, its shards are edited by the earlier level.

**Test.** `LostFinalizeTest`, which failed without the fix.
