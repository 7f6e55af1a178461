# Readers of changes that caught up held up those that were in step

**Found by** a tester who read the code, and then shown in simulation.

**Cause.** A matcher had one queue of questions for each gateway, and answered none while eight pages waited for posts. Nearly every page of a reader that catches up does. With a slow disk or shard, the others got nothing, although their pages needed neither.

**Fix.** Questions from over 5 s back have queues and fetches of their own, and the two kinds take turns. Parking only the pages that turn out to be slow would search each twice, and would not help a reader in step whose posts are in the store.

**Test.** `CatchingUpTest`, which failed first. It was not run on real processes.

**Cost.** Up to 16 pages wait for posts, in place of 8.
