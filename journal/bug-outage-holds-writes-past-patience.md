# Queued writes waited many times the client's patience

**Found by** a model testing the clients. With no gateway up and a patience of 2 s, the last of 15,000 posts failed after about 70 s.

**Cause.** Each batch began a patience of its own.

**Fix.** Each write has its own, from the call, and a failure ends all that are past it, sent or not. Counting strictly from the call would have let one 429 fail the
tail of a long, healthy import, so the clock of the queued writes starts again whenever a batch before them is stored.

**Test.** `WritesTest.queuedWritesShareTheirPatience`, and two tests in `writes.test.js`.

**Cost.** A write can fail without having been sent.
