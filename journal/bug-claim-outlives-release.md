# A sink would dead-letter everything after a return to 0.4.0

**Found by** a tester who read the sink. It was not reproduced on a real worker.

**Cause.** A task keeps its claims while the cluster is restored from a backup of 0.4.0, under that release. Its gateway answers each line's `fence` with 400, which the sink takes for the record's own fault.

**Fix.** The Java client fails such a write as passing. The task then claims again, learns that nothing is fenced, and goes on.

**Test.** `NearwatchSinkTaskTest.aClusterThatGoesBackToTheReleaseBeforeMakesNoDeadLetters`.

**Cost.** None.
