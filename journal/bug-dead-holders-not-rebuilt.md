# A group whose holders were all down was not rebuilt, though the feed was whole

**Found by** a model reading the repository's own records.

**How it showed.** The group answered 503 until one of its holders was started again, while other matchers stood idle.

**Cause.** The planner added a copy only to a group that some matcher still reported.

**Fix.** It also does when a ready log node has the feed from the group's origin. The new holders find no source, and rebuild. The dead ones' copies are dropped only once the new ones are durable, as in any repair.

**Test.** `MissingHoldersTest.aGroupWhoseHoldersAreDownIsRebuiltFromAWholeFeed`.

**Cost.** In a young cluster, holders that are away together for some seconds start a rebuild that their return would have made needless. A fetch from them then ends it.
