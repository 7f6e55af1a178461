# The bench passed a run with a wait of 6.7 s

**Found by** a reader of the benchmarks' results.

**Cause.** The gate judged only answers. [We had argued](loosened-checks.md) that its waits include the bench's own delay, and so cannot prove the promise broken. That is true, but "passed" was then read as "kept", which such a run
proves even less.

**Fix.** Without `--faults`, a wait of over 2 s in the measured time fails the gate as `fresh`. The warning about a late generator still says when the bench may be to blame. `--max-wait` is for runs that overload on purpose,
and for the bench's own tests, which must not depend on the machine's speed.

**Test.** `RunFiguresTest.aWaitOfOverTwoSecondsFailsTheGate`.

**Cost.** None to the product. `market` on one machine now fails the gate in its surge.
