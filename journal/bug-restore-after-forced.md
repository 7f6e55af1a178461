# Positions went back between two restores

**Found by** a model testing the operator's tools.

**How it showed.** After a forced recovery, a newer backup was restored to lower positions than an older one had been.

**Cause.** For a feed that was ahead of the clock, the target grew with the backup's age.

**Fix.** Every leap now [goes by the clock](leaps-by-the-clock.md).

**Test.** `LeapsTest.everyLeapLandsPastAllEarlierOnesFromWhicheverDiskOrBackup`.

**Cost.** Version 6 of the feed's rules. A forced recovery now depends on the survivor's clock, as a restore does.
