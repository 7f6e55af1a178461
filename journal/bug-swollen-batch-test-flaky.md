# A test of swollen batches failed on a loaded machine

**Found by** a model reviewing the tests, by reading. On two cores beside 12 busy processes, `OverloadTest.aBatchThatSwellsPastTheWholeBudgetIsStoredInOrder` then failed 3 times in 4.

**Cause.** The test's cluster is simulated, with a clock that runs up to four times as fast as the real one, while the HTTP server parses in real time. A batch has 5 s, so on a slow machine its last lines got 429.
The limit came after the test was written. The product was right.

**Fix.** `TestCluster.stopClockWhileServerWorks` lets each simulated step wait until the server's event loops have done what they were given. Both tests of swollen batches use it, with the same assertions, and each passed 4 of 4 under that load.

`WritesTest.aPostThatIsOvertakenStillRunsOutOfPatience` was suspected too, and passed 45 of 45. It waits on a condition, and only a request that takes 10 s could fail it, so it is unchanged.
