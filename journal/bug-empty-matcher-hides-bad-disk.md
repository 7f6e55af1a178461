# A matcher with no copies hid its failing disk

**Found by** a model testing the core.

**How it showed.** Every fetch failed on its disk, and the cluster stayed healthy.

**Cause.** Only writes for running copies counted as the disk's failure.

**Fix.** Any write that has just failed counts, but for a fetch that is put off to keep space free.

**Test.** `DamageTest.aMatcherWithNoCopiesSaysThatItsDiskFailsItsFetches`.

**Cost.** None. A matcher that is given nothing writes nothing, so it reports the disk only while fetches fail, and for 10 s after.
