# No planner acted if another node had the old planner's name

**Found by** a tester of the operator's tools.

**How it showed.** A backup was restored onto nodes that were numbered otherwise, so that a matcher had the name of the planner that had acted. All nodes ran, and every read got 503.

**Cause.** A planner takes over if the acting one's name is down. It did not ask whether that name was still a planner's.

**Fix.** It asks. To clear the name in `restore` would have changed the restored plan, on which machines with two releases must agree, and would have missed a backup with no store.

**Test.** `LeadTest.aPlannerTakesOverFromANameThatARestoreGaveToAnotherRole`.

**Cost.** None.
