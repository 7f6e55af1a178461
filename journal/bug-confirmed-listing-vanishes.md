# A listing vanished just after a `PUT` had confirmed it

**Found by** a review of the manual.

**How it showed.** With `post_lifetime_seconds`, an equal `PUT` got 200 and did not renew the expiry, so the listing could leave a second later.

**First answer.** The answers to a `PUT` and a `GET` were given `lifetime_expires_at`. That ended the silence, and the listing still left. The field stays. It is not called `expires_at`, since a program that reads a post and puts it back would then change it.

Only the last of these was built, so the others have no numbers.

| Option | Why it lost |
|---|---|
| An equal `PUT` replaces the post, always or after half its life | Nightly loads would alert people again |
| The store files the post again at its old position | A search runs beside the loop, on the runs that there were when it began. It would find the old doc gone and not see the new one |
| The renewed times are kept on the heap and in the checkpoint | About 1 GB for 100 million listings, written every 90 s. A segment that is mended from its records would lose them |
| **A renewal is a doc of its own** | Chosen. Checkpoints, merges, digests, backups and mending carry it like any other |

The last had been turned down once: the post stays first in its segment's table of expiries, so each start would look up millions of posts before it found one that is due. One bit for each post answers that.
The checkpoint saves it, and a rewrite drops the void entries. The bit is only a shortcut. A due post without it is looked up, so a mended segment, which has none, is still right.

**Fix.** The gateway adds a renewal to the edit if its time is later than the one that the store gave. In the feed it is a note with content, which routers and matchers already pass over. It holds a hash of the id, and nothing that needs erasing.
Its row among the retry keys settles two races. A sweep that was read before it leaves that post out. And a second renewal that was read before it is stale, so the store can take the last one as the longest without reading the old record, which may be damaged.

**Tests.** `WrongClocksTest.anEqualPutRenewsTheLifetime` failed before. Also `aRenewedPostKeepsItsPosition…` there, `EditsTest.trapASweepThatWasReadBeforeARenewalLeavesThatPost`, `ContentsTest.soTheyDoWhilePostsAreRenewed` and `EditorTest.anEqualPutRenewsALifetimeButOneThatWasOvertakenDoesNotShortenIt`.

**Cost.** Format level 2. Such a `PUT` takes two positions for one. By the layout, a renewed post takes 81 more bytes on each copy's disk, and as much heap as one more record. Nothing was timed.
