# A bulk unsubscribe during a catch-up of `/v1/changes` ended both holders

**Found by** a model testing the core.

**How it showed.** 900 subscriptions held posts of 15 KB. A reader resumed from an old position, one batch ended them all, and both matchers of 256 MiB ran out of heap.

**Cause.** A page was cut by its number of matches only for subscriptions that were still there. All that had left since the aim went into it, and all their posts were read at once.
The number itself came from the page before, so after short posts a page could also gather a thousand long ones.

**Fix.** Those that have left take their place in the order of hashes, and the page is cut among them too. A page gathers posts only until they fill it. If its run from the files passes 1 MiB,
it ends with what that run brought and 16 more.

**Tests.** `PageSearchTest.thoseThatHaveUnsubscribedSinceTakeManyPagesToo` and `aPageOfLongPostsGathersFewOfThem`.

**Cost.** Pages whose posts are in no file, as on a full disk, are shorter. Not measured.
