# Erasure deleted the only copies of the store

**Found by** a tester of the store's fixes. The [fix of erasure's holes](bug-erasure-holes.md) had caused it, and no release had it.

**How it showed.** A recovery was taken back after its `kept-0-*` had been erased. Each store node went on from an empty folder, and set the real one aside as `kept-H-*`. After 5/16 of `erase_seconds` it deleted that too.

**Cause.** Kept files were deleted by age alone, as if the running folder always had all their live posts.

**A first fix** spared only the folders of histories that the log lacks. Taking a recovery back after 30 hours then still left every shard with no copy, and the better log's acknowledged writes could never be served. 0.4.0 had promised that way back with no limit.

**Can both promises hold?** No. Let a post be live at the recovery, and be edited after it. Erasure demands that its first version leave every file. Taking the recovery back loses the edit, so the first version is then the live post, and the trimmed feed does not have it.
No node can know whether a better log disk will turn up.

| option | verdict |
|---|---|
| Delete by age | Loses the store of whoever goes back late |
| Rewrite the kept files without the posts removed since | Going back would silently lack every post edited since |
| Delete once every log node has rejoined | They rejoin on empty folders, while the old disks may still be found |
| **Never delete, and report** | Chosen. A loss cannot be undone, and a late erasure can be made up for |

**Fix.** No node deletes `kept-*`, or an outvoted feed's `spare-*`. Once a removed post in them may outlast `erase_seconds`, `problems` names the nodes and the command. It does not while some shard has no live copy, since those files may then be the last.
A store node that lacks a shard after going back says that it keeps the recovered log's files.

**Tests.** `KeptFilesTest`, and `ErasureTest.filesThatWereSetAsideForAnOperatorAreReportedAndAreAllThatIsLeft`.

**Cost.** After a forced recovery, erasure is complete only once the operator has run that command, and from the 30th hour the cluster is not `healthy` until then.
