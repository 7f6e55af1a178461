# A log disk of another restore was taken for this log, and nodes outlived their log

**Found by** a model reading the code.

**How it showed.** Two restores of one backup had the same id, so only digests guarded a disk that was moved between them. When all three log folders
were emptied, the other nodes took the new log's answers until their next plan message.

**Cause.** Only the plan's protocol and the gate compared clusters, and neither could tell two restores apart.

**Fix.** [Every link names its cluster](cluster-names-on-links.md). On real processes, the moved disk's node and all five nodes of the emptied log
exited with 70, and no write was lost.

**Test.** `NodeRuntimeTest.aNodeStopsOnceTwoLogNodesAreOfAnotherCluster` and `LeapsTest.eachRestoreMakesAnotherCluster…`.

**What is left.** A copy of all folders is the same cluster in every byte, and cannot be told from the original.

**Cost.** None beyond those names.
