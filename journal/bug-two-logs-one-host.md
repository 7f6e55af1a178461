# A cluster was healthy while one host could lose acknowledged writes

**Found by** a model testing the known limits.

**How it showed.** With two log nodes on one host, `healthy` was true. That host's loss, just after a cut from the third, lost three acknowledged posts.

**Cause.** Any two log nodes commit a write, whatever their hosts, and the layout was only a warning.

**Fix.** It is a problem in `Health`, so the cluster is not healthy, `status --wait` fails and an alert fires. That also holds for three log nodes on one of several hosts. Log nodes that
are on loopback with no label are exempt: no other machine can reach them, so the cluster is on one machine, whatever labels its matchers have.

**What it does not do.** Such a cluster still acknowledges writes. To refuse them would stop a two-host cluster at its upgrade. To wait for the third node would stop writes whenever that
one is down, and Ratis has no such quorum. The loss can be prevented only by the layout.

**Wrong guess.** "Most log nodes" also matched the gateway's test cluster, which has only one as a member. The rule now needs two that share a host.

**Tests.** `ProblemsTest.aHostThatCanAcknowledgeAloneIsAProblem` and `unlabelledLogNodesOnLoopbackAreAClusterOnOneMachine`.

**Cost.** A cluster on two hosts is never healthy.
