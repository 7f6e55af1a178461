# `/v1/feed` inside a leap named the wrong cause, and a spent `--without` said nothing

**Found by** a model testing the operator's tools.

**How it showed.** The page said "after must be at least 0". A node that ignored its `--without` waited at the gate with no word of why.

**Cause.** The log refuses a trimmed position and a lost one alike, and the option was dropped in silence.

**Fix.** The gateway looks the position up in the plan's gaps, and names where that history left this one. The log node warns that the option is
spent, and says how to use it again.

**Test.** `ForcedLogTest.theFeedSaysWhereALostHistoryLeftIt`. The warning has none.

**Cost.** None.
