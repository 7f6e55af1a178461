# A restore after a forced recovery gave out lower positions

**Found by** a model reading the code, and shown by another on real processes.

**How it showed.** Clients that passed their last position got 503, for up to 13 days.

**Cause.** A forced recovery leapt by a distance, to days ahead of the clock by which a restore leaps.

**Fix.** Every leap now [goes by the clock](leaps-by-the-clock.md).

**Test.** `LeapsTest.everyLeapLandsPastAllEarlierOnesFromWhicheverDiskOrBackup`, and the next test there for the leaps of earlier releases.

**Cost.** Version 6 of the feed's rules. A forced recovery now depends on the survivor's clock, as a restore does.
