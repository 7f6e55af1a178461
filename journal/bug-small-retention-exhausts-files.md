# With a low `retention_bytes`, one alerting search used up the log's open files

**Found by** a tester of the log's disks.

**How it showed.** With `retention_bytes=0`, 7 MiB of feed took 1,957 files, and then "Too many open files". The server did not start again.

**Cause.** A file of ticks ended at an eighth of `retention_bytes`, though alerts keep a day whatever that says. And every file was held open.

**Fix.** A file may also grow to about a 32nd of the feed that is kept, up to 32 MiB, so a few hundred files reach that size. And a file
is open only while it is read, or has bytes to sync. That also lets a folder start that already has too many.

**Cost.** An `open` for each read of old feed, which takes up to 512 KiB. Nodes that keep different lengths may end their files at
different ticks, and then fetch a little more when one copies another.

**Test.** `OwedFeedTest.aLongFeedHasFewFilesHoweverSmallTheRetentionAndHardlyAnyAreOpen`.
