# The survivor of a recovery served nothing alone

**Found by** a tester of recoveries, on real processes.

**How it showed.** Every read got 503 until a second log node started, and `problems` blamed the planner.

**Cause.** The planner acts only on rosters from most log nodes, and counted those of the cluster file.

**Fix.** If a leader that commits has answered, most of the log nodes that it hears will do. That needs no new figure, and a planner that is cut off with one follower still does nothing.

**Test.** `RosterClientTest`.

**Cost, and what is left.** None.
