# A listing vanished just after a `PUT` had confirmed it

**Found by** a review of the manual.

**How it showed.** With `post_lifetime_seconds`, an equal `PUT` got 200 and did not renew the expiry. Nothing showed that expiry, so the listing could leave a second later with no warning.

| Option | Why it lost |
|---|---|
| An equal `PUT` replaces the post | Every nightly load would alert everybody again |
| It does so once half the life is gone | The same for half the listings, and the rest still leave sooner than the sender thinks |
| A renewal record, and the store files the post again at its old position | A search runs beside the loop, on the runs that there were when it began. It would find the old doc gone and not see the new one, and give a wrong result |
| A renewal is a doc of its own | The post stays first in its segment's table of expiries, so each start and each rewrite would look up millions of them before it found one that is due |
| The renewed times are kept on the heap and in the checkpoint | About 1 GB for 100 million listings that are sent nightly, written every 90 s |
| **The answer names the time** | Chosen |

These were worked through against the code, and only the last was built.

**Fix.** The answer to a `PUT`, a put line and a `GET` has `lifetime_expires_at`. It is not called `expires_at`, since a program that reads a post and puts it back would then change it. Both clients' receipts have it, and a load names the first such time. A sender who wants more gives an `expires_at`.

**Test.** `EditorTest.eachPutIsToldWhenTheClustersLifetimeWillRemoveItsPost`.

**Cost.** 50 bytes in such answers. The listing still leaves at that time: this ends the silence, and not the rule.
