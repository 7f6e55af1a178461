# A cluster was healthy while one host could lose acknowledged writes

**Found by** a model testing the known limits.

**How it showed.** With two log nodes on one host, `healthy` was true. That host's loss, just after a cut from the third, lost three acknowledged posts.

**Cause.** Any two log nodes commit a write, whatever their hosts, and the layout was only a warning.

**Fix.** It is a problem in `Health`, so the cluster is not healthy, `status --wait` fails and an alert fires. That also holds for three log nodes on one of several hosts. Log nodes that
are on loopback with no label are exempt: no other machine can reach them, so the cluster is on one machine, whatever labels its matchers have.

**What that did not do.** Such a cluster still acknowledged writes. To refuse them would stop a two-host cluster at its upgrade. To wait for the third node would stop writes whenever that
one is down, and Ratis has no such quorum.

**Wrong guess.** "Most log nodes" also matched the gateway's test cluster, which has only one as a member. The rule now needs two that share a host.

**Tests.** `ProblemsTest.aHostThatCanAcknowledgeAloneIsAProblem` and `unlabelledLogNodesOnLoopbackAreAClusterOnOneMachine`.

**Cost.** A cluster on two hosts is never healthy.

## The loss itself

**Fix.** Ratis needs no other quorum. Every answer already waits in the `Escrow` for a second node's digest, and a node sends that only for entries that it has. Two nodes that share a host now wait for
the third one's. A forced recovery without the third ends that, since it is then no member.

**Test.** `SharedHostTest`.

**What cannot be fixed.** With all three log nodes on one host, no other has a log to write to.

**Cost.** In that layout, writes, default reads and results stop while the third log node is down, as in its restart. Other layouts are as before.

**That stop is no bug.** A write that two nodes of one host acknowledge is lost with that host, and an acknowledged write must survive any one machine. While the third is down no other machine can take it, so only refusing keeps the promise.
