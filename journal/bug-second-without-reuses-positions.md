# A second forced recovery from another disk used the same positions

**Found by** a model testing suspected losses.

**How it showed.** 19 of 20 new posts got the position of an earlier one.

**Cause.** The target depended only on the survivor's position.

**Fix.** Every leap now [goes by the clock](leaps-by-the-clock.md).

**Test.** `LeapsTest.everyLeapLandsPastAllEarlierOnesFromWhicheverDiskOrBackup`.

**Cost.** Version 6 of the feed's rules. A forced recovery now depends on the survivor's clock, as a restore does.
