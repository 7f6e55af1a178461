# The feed for alerts filled a single server's disk until all posts were refused

**Found by** a tester of the single server.

**How it showed.** With a heap of 8 GiB and one alerting search, every post and subscribe got 429 while 1 GB was free. The log kept
all its feed, and gave no warning.

**Cause.** Two roles on one disk had different ideas of a full one. The log gave way at three reserves. The store refuses at one
reserve plus its largest merge, which is up to 1 GiB.

| Option | Verdict |
|---|---|
| Trim when a store on the host says that it is full | Not built. Posts are refused by then. And a full store on another disk would cost all the feed |
| Go by the store's `disk_left_bytes` | Not built. It is a second old, so each trim would be made again |
| Let `retention_bytes` give way too | Not built. A disk that another program fills for a moment would cost what readers are promised. The manual now counts it |
| **Count the store's room to merge as taken** | Chosen. The store reports it, as `disk_merge_bytes` |

The same room counts when the log decides whether to go on waiting for a matcher's checkpoint.

**Cost.** A log node on a store node's host keeps up to 1 GiB less for alerts once its disk is short, even if they have different disks.

**Test.** `OwedFeedTest.theFeedGivesWayBeforeAStoreOnItsHostLacksRoomToMerge`.
