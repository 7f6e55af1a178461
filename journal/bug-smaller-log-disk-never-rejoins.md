# A log node with a smaller disk never rejoined once a search alerted

**Found by** a tester of the log's disks.

**How it showed.** One log node had less room than the others kept for alerts, and trimmed early as it should. After a short stop
it fetched until its disk was full, and never became ready. An empty folder did not help.

**Cause.** A node that copies a state fetched every file of its source, the oldest first.

**Fix.** It fetches `retention_bytes` and what the holders need, and [the rest later](bug-trimmed-feed-spreads.md) for as long as it has room.
It also fetches the gap back to its own ticks if that fits, so as to keep those.

**Wrong guesses.** I first left out old files only for a node whose ticks did not reach its source's, and this node's do. Then the gap
always seemed to fit, since a disk that has not been measured yet counted as endless.

**Cost.** If the gap does not fit, the node drops its own older ticks, and fetches as much of them again as fits.

**Test.** `OwedFeedTest.aNodeWithASmallerDiskComesBackWithWhatFits`, after a short and a long absence.
