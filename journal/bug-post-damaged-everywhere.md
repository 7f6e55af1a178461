# A post that no node had held up streams and backups, and the remedy ended its whole group

**Found by** a model reading what the mending of bodies had left.

**How it showed.** A subscription that named the post got 503, its streams sent no `progress`, and backups failed. The operator could not learn its id, so the only remedy was to give up the whole group.

**What cannot be mended.** The result has a post whose bytes are on no disk, so it cannot be served. A `progress` would say that it had been, and a backup without the post would hide the loss. Nor can the cluster end the
subscription by itself: a disk that fails its reads for an hour looks the same, and then brings the post back.

**Fix.** The remedy now costs only those subscriptions. Matchers report the bodies that they find nowhere. `give-up` lists those that all holders lack in its step, and each copy becomes a new group without the
subscriptions that name one. Their streams get an `end` and go on, and backups work again.

**Test.** `DamageTest.givingUpADamagedGroupEndsOnlyTheSubscriptionThatNamesTheBody` and `BadHoldersTest`. The simulation's operator now reads the disks itself before it believes that a body is nowhere.

**Cost.** A status lists at most 4,096 bodies. If every holder lacks more, the group's old subscriptions are given up as before, and `problems` says so beforehand. An old subscription that goes on, and is then unsubscribed,
reads as lost, except on a stream that was watching it.
