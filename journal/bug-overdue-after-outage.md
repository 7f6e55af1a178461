# Just after an outage, a relisting alerted nobody, and an expired search was alerted

**Found by** two testers of the single server.

**How it showed.** Posts and searches expired while the server was down, and writers retried through its start. Puts of those posts, 10 s after their expiry, counted as edits of the expiry, and alerted nobody: 20 of 20. New posts alerted the expired searches.

**Cause.** Only the sweep ended either, and writes are taken some 0.2 s before the first sweep. In a cluster the window lasts for as long as the store is down.

| Option | Verdict |
|---|---|
| Hold all writes until the sweep has caught up | Posts need no store today, and would |
| The store answers no lookup that names an overdue post | Built first, in 40 lines. `ExpiredPostsTest` failed, and rightly: such a post could not be withdrawn while sweeps were stuck |
| **The put removes the overdue post as expired, and is new** | Chosen for posts. Nothing waits. Until a gateway has heard other clocks, it answers 503, as for a post that comes expired |
| **A search is passed over if it was 2 s overdue at the time of the post's tick** | Chosen for searches. The store node's own time must have passed that too, so a leader's clock alone hides nothing from a live reader |

One trap: for a post whose renewal no node can read, the store gave the first expiry. That would now look overdue, and an equal put would alert as `new`. It gives an expiry that says "unknown".

**Cost.** None that shows.

**A wrong guess.** At first the receipt of such a put still named the old post in `replaced`, which looked harmless. Four fault tests failed on it, and rightly: the feed said `expired` of a post that a receipt called replaced. The log now answers it as a new post. A reviewer saw that log nodes of 0.6.0 would store another answer, and so differ in an audit. So all this begins at format level 4.

**Before the finalize** such a put was at first still an edit. It now waits for the sweep, within its 5 s, and is then new. The gateway could write that sweep itself. But a store node of 0.6.0 gives the first expiry of a post whose renewal it cannot read, so the gateway would remove a live post and alert it as `new`.
Waiting is right in that case too: nothing sweeps the post, and the put goes on once a new node answers. At level 4 no such node is left (`EditorTest.beforeTheFourthLevelAPutWaitsUntilItsOverduePostHasBeenSwept`).

**Later: a change brought an overdue search back.** After an outage a `PUT` of a search that had expired long ago got a receipt if it beat the sweep, and 410 if not. To answer 410 alone would not do: a read would then still find the search, and a gateway with a slower clock could change it.
So the gateway writes the expiry first, as the sweep would, and looks again. That is a record of level 3, so it needs no finalize (`ExpiredPostsTest.aChangeDoesNotBringBackAnOverdueSearchThatNothingHasSwept`).

**Tests.** `ExpiredPostsTest.aPostThatFindsItsIdsLastOverdueIsNewThoughNothingHasSweptThat`, `UnreadablePostsTest.soDoesOneThatComesAfterItsFirstExpiry`, and `FormerSearchesTest.aSearchThatWasOverdueWhenAPostCameIsNotAlertedThoughNothingHadSweptIt`.
