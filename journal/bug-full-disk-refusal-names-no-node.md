# A refusal for a full log disk did not say whose

**Found by** a model testing the log.

**How it showed.** The 503 said "the log's disk is nearly full". It takes two full disks, or one and a dead node, and the leader's need not be among them.

**Cause.** The leader's reply held only the request's id.

**Fix.** It names the log nodes that are short of room, and the gateway passes that on.

**Test.** `WritingTest.aLeaderThatIsShortOfRoomRefusesWritesOnlyWithoutTwoOthersThatHaveSome`.

**Cost.** Part of `feed-write` 6.
