# One machine that was restored from a later backup decided what was live

**Found by** a model reading `restore`.

**How it showed.** Monday's backup had 50 live posts and a subscription. By Tuesday's, all were withdrawn or ended. The log nodes and one store node were restored from Monday's, and the other store node from Tuesday's.
The cluster became healthy with none of the 50, with a post of Tuesday, and with the subscription ended. With Monday's on all machines it had all 50. So the slip undoes a restore that was made to take back a bad import.

**Cause.** A restore is a leap, and a store's copy crosses a leap with all that it has seen. The planner then chooses the copy with the most lost writes. That is right after a forced recovery, and nothing told the two apart.

**Fix.** `restore` writes the backup's end into the folder's mark. A store node whose log has lost that position stops, and names both.

| Other option | Why not |
|---|---|
| Fetch the shard from another holder, and go on | The operator would never learn that the machines had different backups, and the log nodes may be the ones with the wrong one |
| Refuse any other backup, an earlier one too | The feed's checksums already decide those: the copy either follows the feed to the same end, or is fetched |

**The same kind.** When an old cluster gets its store, each machine makes the shards from its own cluster file. With `store_shards` at 16 on one and 8 on the others, the cluster was healthy, and a result had 16 of its 20 matches.
So the mark has that number too. A cluster whose machines were given different `--lifetime` was healthy as well, and by reading its posts would leave at the earliest of the times. The log knew nothing of that option, so the plan's shards now carry it, and so does the mark.

**Tests.** `MixedRestoreIT`, `StoreFoundingIT`, `ClusterMarkTest`.

**Cost.** `nearwatch-cluster` 3; the earlier versions are read.

## Suspicions that were wrong

Each was run once on real processes.

- That the files which a node keeps at a leap would hold a restored post for good. None are kept at a restore, and a post withdrawn afterwards was on no disk after 1.5 times `erase_seconds`.
- That an empty store node which starts 90 s before the only restored one would be chosen. The shards waited, and all results were exact.
- That the store's postings and the matchers' `JointWalk` would differ. 10,718 subscriptions were made of pieces of 4,800 posts full of hyphens, sizes and models, with filters on extreme numbers. Their results were the same without a store,
  after the conversion, after all posts were withdrawn and put again, after a restore, and with `existing`. This compares the paths with each other, and not with the manual's rules.
