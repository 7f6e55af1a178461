# A resting `/v1/changes` repeated no `progress` until `every_ms` had passed

**Found by** a model testing the core. With `every_ms=60000` and no writes, one `progress` came in 20 s, where one is promised every 2 s. The reader could not tell rest from a fault.

**Cause.** The repeat was part of choosing the next round's aim, which waits for `every_ms`.

**Fix.** Each review repeats it, on the same proof as before: the log says that the feed rests at the last `progress`, and every group has a copy there.

**That was half of it.** I had left the next round waiting for `every_ms` after a write, to keep a quiet feed's changes merged. A model testing the fix showed that one write then silences the stream as before. The promise has no such
condition, and `every_ms` only allows merging. So a round now also begins once the feed has rested for 2 s.

**Test.** `ChangeStreamTest.progressIsRepeatedAtRestHoweverSeldomChangesAreWanted`, which failed before each half.

**Cost.** In a cluster where writes are over 2 s apart, `every_ms` merges nothing.
