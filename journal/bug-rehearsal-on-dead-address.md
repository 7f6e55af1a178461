# A rehearsal on a dead node's address misled the live cluster

**Found by** a model testing the operator's tools.

**How it showed.** A live gateway read from the rehearsal's matcher, and live matchers gave up every copy on the word of the rehearsal's router.

**Cause.** A link did not say which cluster it was for.

**Fix.** [Every link names its cluster](cluster-names-on-links.md), and a restored cluster is another one.

**Test.** Three in `NodeRuntimeTest`, `RestoredPeersTest`, and `LeapsTest.eachRestoreMakesAnotherCluster…`.

**Cost.** A node that runs on while its cluster is restored exits with 70, and must be restarted.
