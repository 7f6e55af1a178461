# Choosing a further copy could leave its shard with none

**Found by** a tester of the store's fixes, who followed the manual. No release had that procedure.

**How it showed.** A store node returned after a forced recovery with more of the lost writes. The operator gave up the other copies, as `status` suggested, and forced another recovery.

- If the log had trimmed the feed meanwhile, the further copy could not go on, and the shard had no copy.
- If the feed was whole, the emptied nodes made the shard from it at once. Those copies counted as the chosen ones, and won again.

**Cause.** The offer rested on what the copy had seen, and not on whether it could serve. And a node that lacked a shard asked only whether it could fetch one.

**Fix.** The choice is offered only for a copy that has caught up, has read all its files and has saved itself past the leap. Any other is kept under other words, and the manual's way to it is to repeat the recovery from the old log folder.
Nodes report their lost writes even once a shard is settled, and nobody makes a shard from the feed while a node that is up has some, or has yet to say.

| Not built | Why |
|---|---|
| Keep the feed for every store node that missed a recovery | Its machine is usually lost for good, and the log would fill |
| Rank a remade copy below a further one | Answers may rest on it, when it was made after the plain loss of a disk |
| A mark on the copy to keep, so that nothing is given up first | The safest, but a second procedure: the other holds need giving up anyway |

**Tests.** `ChoosingTest`, and `FurthestCopyTest.anOperatorCanChooseTheFurtherCopyThoughTheFeedIsWhole`.

**Cost.** If all chosen copies are lost while a further one is on hold, a whole feed no longer brings the shard back until the operator has chosen. A store node's report has about 15 bytes more for each shard.
