# A late reader of alerts could chase a short disk's trimming for ever

**Found by** reading: [the first fix](bug-alert-reader-chases-trimming.md) left it.

**How it showed.** In the simulation, with all log disks short, the oldest position moved every second. The `oldest` of a 410 is
about a second old, so a reader that goes on from it would get another.

**Cause.** Only the feed's age went in steps of 4 s. Where bytes bound it, a file went whenever one was filled.

**Fix.** While any search alerts, a node trims only at its first checkpoint in each 4 s of the entries' time, so all nodes step
together. One with under two reserves free trims at once.

**Cost.** Up to 4 s more of feed on the disk.

**Test.** `OwedFeedTest.theOldestPositionStandsForSecondsThoughShortDisksFillAFileInEach`. Without the fix it stood for 0.95 s.
