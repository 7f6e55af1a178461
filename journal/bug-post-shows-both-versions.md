# A `POST` that reused a live id showed beside the old post

**Found by** a review of the manual, which allowed it for 2 s.

**Cause.** A `POST` looked nothing up. The store noticed the second post with that id, and swept the first a few ticks later.

| Option | Why it lost |
|---|---|
| The log removes the old post | A remove needs that post's place and words, which only the store has |
| A matcher or a gateway hides the older one | The result is then short, or not exact by the feed |
| The gateway sends an ordinary edit if a lookup finds a live post | An edit's retry key is on its note, and a `POST`'s on the post, so a retry could get another position. And a `PUT` between the lookup and the post still leaves two |
| **Every `POST` with its sender's id is looked up, and sent as an edit whose key is on its post** | Chosen, and the only one built |

**Fix.** That edit is a *repost*. The log stores the post under its own retry key, and the removes right behind it. So the feed has the order that it had with the sweep, and answers and causes are as they were.
My first version let the next write follow those removes directly. A checker of real histories then took an unrelated post for the replacement, as any reader of `/v1/feed` might. So they end in a note, as a sweep does.

Both clients give every post an id, so this puts the store on the path of nearly all posts. Two things keep them from depending on it:

- The lookup takes a live copy's present, however far behind. The log sees from its retry keys whether the id was written since, and only then does the gateway wait for the feed's end.
- A shard that leaves a lookup unanswered for 3 s counts as silent until it answers again, and its posts do not wait for it. It is asked for an id that no post can have. My first version asked for the one that had failed, so one damaged record kept the shard silent for good.

A tester later saw both versions for 0.1 s after a shard had answered a `PUT` again, since only the probe ended its silence. Any answer now does (`EditorTest.anyAnswerEndsAShardsSilence`).

**While a shard is silent**, both versions still showed. Nobody else knows which ids are live, so the post must be refused. To refuse all would turn an outage of the store into one of all posts, and of their retries.
But the log does know, as long as its retry keys hold the whole feed. So the gateway sends a repost that says what is true without a store: nothing was live at position 0. The log answers a retry, stores an id that it has never seen,
and calls the rest stale, which becomes 503. The tests are `ExpiredPostsTest.whileTheStoreIsDownItIsRefusedAndANewIdIsNot` and `EditorTest.aSilentShardRefusesThePostsOfIdsThatTheLogCannotCallUnused`.

Testers found two more ways into the same gap, which this closes too: a batch whose `POST` had been let off its lookup before the shard answered its `PUT`, and one unreadable id that failed the lookup of a whole batch.

That costs availability. Past 16 million positions, or after a restore or a forced recovery, every new `POST` with an id gets 503 while its shard has no live copy, and so do the later lines of its batch. Both clients give each post an id, and retry for a minute.

**Tests.** `ExpiredPostsTest.aPostThatReusesALiveIdNeverShowsBesideTheOldOne` failed before. `EditorTest` has the race with a put, the retry and the silent shard.

**Cost.** Format level 2. A trip to the store for each request with such posts, and a wait of 3 s for the first ones after a shard has fallen silent.
At 60,000 posts a second in batches, that is about 2 ms for a write, and a sixth more CPU time in the log. Single posts were not timed.
The commit and its parent took turns on a virtual machine with 32 cores of an AMD EPYC. Every run passed its checks, and nothing was refused.

`bin/nearwatch bench --seed 77113 --stores 3 --subscriptions 300000 --post-rate 60000 --surge 0 --settle 20 --measure 20`

| | Ack p50, ms | p99 | Freshness p50 | p99 | CPU seconds | Of those, the log |
|---|---|---|---|---|---|---|
| Before | 27, 24, 24 | 60, 42, 40 | 38, 34, 34 | 109, 58, 57 | 146.7, 127.4, 124.8 | 23.2, 18.1, 17.7 |
| After | 26, 27, 26 | 44, 47, 47 | 38, 37, 36 | 60, 66, 63 | 131.5, 131.4, 124.8 | 21.0, 21.2, 20.2 |
