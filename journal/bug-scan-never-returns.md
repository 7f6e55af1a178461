# The log's background scan followed the tail for ever

Found by a model testing the log.

**How it showed.** At ten posts a second, a rotten sector in 1 MB of feed was not found in 75 s.

**Cause.** A round ended only when the scan had reached the present end, which had always moved on.

**Fix.** A round ends where the feed ended when it began.

**Test.** `RotTest.theScanReturnsToOldTicksWhileTheFeedGrows`. Its first form passed on the faulty code: a read begins at a mark, and a file under 64 KiB has only one.

**Cost.** A busy node now reads old files at 1 MiB a second, as was always meant. A round of 1 GiB of ticks takes about 35 minutes, by that rate.
