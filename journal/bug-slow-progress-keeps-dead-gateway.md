# A long progressMs kept a JavaScript watch on a dead gateway

**Found by** a model testing the clients. With `progressMs: 300000`, watches stayed on a paused gateway and said nothing.

**Cause.** One figure, which included `progressMs`, served for "no byte" and for "no progress".

**Fix.** Only the wait for progress includes it.

**Test.** `watch.test.js`, "a slow pace of progress".

**Cost.** None.
