# One `up` on an unfinished restore spoiled the folder

**Found by** a tester of the operator's tools.

**How it showed.** A restore was killed, `up` refused as it should, and the restore was finished. Every later `up` failed: "this cluster was made without a store".

**Cause.** Only the nodes looked for an unfinished restore. By then `up` had seen no data, and had written a description with the default two store nodes.

**Fix.** `up` looks first, and writes nothing.

**Test.** `ClusterFileTest.noClusterIsDescribedForAnUnfinishedRestore`.

**Cost.** None.
