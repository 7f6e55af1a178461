# `healthy` was true without nodes that the cluster file listed

**Found by** a tester of the log, and in [a full-size run](market-at-full-size.md).

**How it showed.** A new log node died before it had joined. `status --wait` called the growth to five done, and the loss of two nodes then stopped all writes. And a cluster was healthy although matchers of its file had never reached it.

**Cause.** `Health` knew only the plan's members, and a node became one by being seen.

**Fix.** While any running node lists more log nodes than the plan has, that is a problem. The first plan, and the first change after a restore, take in every node of the planner's file, so one that never comes is down like any other, and `forget` ends the wait.

My first version then dealt spare lanes to the matcher that had never come, since it was not yet dead. They now go only to matchers that are up.

**What I rejected.** Comparing each gateway's file with the plan is simpler. But a node that was drained or forgotten stays in the files of running nodes, and often on disk, so every removal would have ended health until all had been edited and restarted.
Names of former members in the plan would not cover those that left under earlier releases. So a node that is added to the file later, and never started, gives a warning and no problem.

**Tests.** `ProblemsTest.aGrowthIsNotDoneUntilEveryListedLogNodeHasJoined`, the planner's `RepairTest.theFirstPlanWaitsForListedNodesButNotForever`, and `LeadTest.aRestoredClusterMissesAListedNodeThatNeverStarts`.

**Cost.** A file that lists nodes for later use needs a `forget` for each.
