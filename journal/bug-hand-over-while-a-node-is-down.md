# A late leader handed over while another log node was down

**Found by** a tester of rolling restarts, on busy cores.

**How it showed.** The drained log node was down, and the leader handed over for answering late. The election took 6 s, and 150 writes got 503.

**Cause.** With a node down, every commit waits for the one follower, so late answers say nothing against the leader. And the election then needs every vote that is left.

**Fix.** [The leader's pace](log-slow-leader.md) counts only once all other log nodes have been at work for 3 s. A bad disk still moves the lead at once.

**Test.** `SlowLeaderTest.aLeadersPaceIsNotJudgedWhileAnotherNodeIsDown`. The tester's run was not repeated.

**Cost.** While a log node is down, a slow leader stays.
