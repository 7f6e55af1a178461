# A pause of the chosen store node lost its writes

**Found by** a tester of recoveries, on real processes.

**How it showed.** The node paused for 10 s while the others fetched from it, and the stale copies were settled. Keeping further copies was not enough: with that alone, 29 of 100 posts were still missing from the answers.

**Cause.** Three seconds of silence counted as a lost disk. And a first choice outranked a further copy, although nothing had answered from it.

**Fix.** The planner goes below the lost writes of its own choice only when every store node has spoken, or after another forced recovery. At a cluster's first leap, a further copy wins until the shard is settled.

**Test.** `LeapTest.ifTheChosenCopyIsLostBeforeItIsFetchedTheNextOneWins`, which had required the old behaviour.

**Cost, and what is left.** If that disk is really lost, its node must be started on an empty folder, which `problems` says. At later leaps the plan no longer knows the last settled choice, so a further copy that comes between the two records waits for an operator.
