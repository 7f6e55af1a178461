# A resting `/v1/changes` repeated no `progress` until `every_ms` had passed

**Found by** a model testing the core. With `every_ms=60000` and no writes, one `progress` came in 20 s, where one is promised every 2 s. The reader could not tell rest from a fault.

**Cause.** The repeat was part of choosing the next round's aim, which waits for `every_ms`.

**Fix.** Each review repeats it, on the same proof as before: the log says that the feed rests at the last `progress`, and every group has a copy there.

**Not done.** After a write, the next `progress` still waits for `every_ms`, as the changes that it covers do. Ending the round as soon as the feed rests would stop a quiet feed's changes from being merged at all.

**Test.** `ChangeStreamTest.progressIsRepeatedAtRestHoweverSeldomChangesAreWanted`, which failed first. It costs nothing.
