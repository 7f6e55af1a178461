# Two seconds of read errors lost a group

**Found by** a model testing matching and routing.

**How it showed.** Both matchers shared a disk, which failed reads for 2 s while one result was read. The group stayed unreadable, and the log was trimmed past its sound checkpoints.

**Cause.** An error and a wrong checksum both came back as "no body". That gave the copy up for good, and such a copy did not hold the feed.

**Fix.** No copy is given up for a body: see [missing bodies](missing-bodies.md).

**Test.** `DamageTest.readsThatFailOnAllHoldersForAWhileLoseNothing`.

**Cost.** The links `nearwatch-copies`, `presence`, `roster` and `names` have new versions. Each read of files sets a timer; speed was not measured.
