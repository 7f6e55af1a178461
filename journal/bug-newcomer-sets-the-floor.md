# The log elected nobody if the old nodes crashed just as a replacement joined

Found by a model testing the log.

**How it showed.** All three nodes ran on sound disks, and there was no leader until the replacement was emptied again.

**Cause.** Only the newcomer had the entry that made it a member. Its log was therefore the floor, which shut the other two out as candidates, and Ratis on those two votes for no peer that it does not know.

**Fix.** While nobody leads, a node at the gate also borrows from a running node that alone reaches the floor, if that one is not among its members. The entries come from Ratis's own log, since its files
must not be read while it runs. Not to count the newcomer's log would be simpler, but it may have the only copy of a write beside an old image.

**Test.** `StartGateTest.aNewcomerThatAloneHasTheEntryWhichAdmitsItLendsThoughItRuns` has the decision. The loan itself was shown only with the finder's script, on real processes.

**Cost.** None.
