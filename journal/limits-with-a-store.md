# Four limits of the fault model, checked against the store

Their arguments were written before there was a store, and each says that no node can tell two histories apart. A store node is one more witness, so each was read again with its files in mind. Only the cases that name a test were run.

## All holders of a group lose their disks

[The argument](beyond-the-fault-model.md) needs the holders to be alone in knowing the group's subscriptions. A store knows them and every live post, so it does not apply: the group is rebuilt (`RebuildsTest`).
It holds as written for a cluster with no store, and for all copies of one shard. Matchers cannot stand in for those, since they lack the posts that are in no result.

## Two log nodes have the same unseen damage

[The argument](bug-copied-fork-outvotes.md) holds. The damage is in retry keys, which a store node never sees. Its copies follow the feed that the majority confirmed, so their digests agree in both histories.

The remedy is weaker with a store. A forced recovery from the outvoted feed takes the majority's later writes for lost ones, and the store keeps those, with whatever the damage did to them. Only a restore undoes that, and the manual now says so.

## A forced recovery names nodes that still run

[The argument](bug-two-logs-go-on.md) holds. The survivor now asks the store nodes, but one on its own side of the cut has seen just what it would have if the others were gone.

What follows is better than before. A store node on the old side has that side's later writes in the new log's gap, so it returns as a further copy. It is kept, and an operator may [choose it](bug-choosing-further-copy-loses-shard.md) (`ChoosingTest`). Release 0.4.0 replaced it.

## Release 0.1.0 gave positions out twice

[The argument](bug-unproven-matcher-folder.md) holds, since a store that is made from such a cluster gets its results as they are. Two ways to narrow it were weighed again.

| option | why not |
|---|---|
| Refuse every folder of 0.1.0 until an operator vouches | Then what a release stored no longer opens, and the sound folders are nearly all |
| Replay the group wherever the feed is whole | If the log was rolled back, the folder is the one with the acknowledged writes, and the replay would replace it unasked. The manual leaves that step to the operator |
