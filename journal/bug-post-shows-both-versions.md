# A `POST` that reuses a live id shows beside the old post (open)

**Found by** a review of the manual, which allows it for 2 s.

**Cause.** A `POST` looks nothing up. The store notices the second post with that id, and sweeps the first a few ticks later. Results are exact by the feed meanwhile.

No fix was built. These were worked through against the code:

| Option | What stands against it |
|---|---|
| The log removes the old post | A remove needs that post's place and words, which only the store has |
| A matcher or a gateway hides the older one | The result is then short, or not exact by the feed |
| The gateway sends an ordinary edit if a lookup finds a live post | An edit's retry key is on its note, and a `POST`'s on the post, so a retry could get another position. And a `PUT` between the lookup and the post still leaves two |
| Every `POST` with an id is looked up, and sent as an edit with no note, whose key is on the post | It is sound, and the one to try |

The last needs a new kind of edit. Both clients give every post an id, so it puts the store on the path of nearly all posts: each waits for a shard to reach the feed's end, and gets 503 while that is down.
That should be measured at the customer's rate before it is chosen.

**Test.** `ExpiredPostsTest.aPostThatReusesALiveIdNeverShowsBesideTheOldOne` is expected to fail.
