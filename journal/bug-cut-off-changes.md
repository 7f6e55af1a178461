# A stream of changes on a machine that was cut off looked idle

Found by a model testing the gateway and streams. A gateway and its matchers lost the log together, and `/v1/changes` repeated its old `progress` every 2 s while others took writes.

**Cause.** The stream took "the matchers' mark equals the position through which the plan is complete" as proof that the feed rests. Both are only the last thing heard, and neither ages.

**Fix.** It asks what watches ask: whether the log said in the last 2 s that the feed ends there (`DeliveryClient.feedRestsAt`). The old comparison is gone.

**Test.** `ChangeStreamTest.progressIsRepeatedOnlyWhileTheLogSaysThatTheFeedRests`. With two network namespaces, no old `progress` came after the cut.

**Cost.** None: the gateway already asked the log. While the log has no leader, `progress` is not repeated.
