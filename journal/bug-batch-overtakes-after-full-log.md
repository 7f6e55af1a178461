# The rest of a swollen batch overtook the lines that a full log had refused

**Found by** a model testing the clients, by reading.

**How it showed.** A batch of posts with many spellings goes to the log in runs. If the log's disks were full for one run and had room for the next, the later lines were stored. The client then sent the
earlier ones again, and they came after, so a post could pass its sender's subscribe.

**Cause.** Two places cut a batch into runs, and each had its own rule for when to stop. `LongPosts` stopped at a full disk; `WriteCalls` only at an unknown outcome.

**Fix.** Both ask `Outcome.stopsLaterWrites`.

**Test.** The gateway's `OverloadTest.aBatchThatSwellsIsSentNoFurtherOnceAFullLogHasRefusedSome`, which failed without the fix. A first form freed the disks between two runs, behind a link of 1.5 s. It passed without
the fix, and failed once with it, since the log's answers then came too late. The bug was not shown on real processes.

**Cost.** None.
