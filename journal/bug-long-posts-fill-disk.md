# Long posts filled the matchers' disks, and unsubscribes did not free them

**Found by** a model reading the code, and shown on real processes by another.

**How it showed.** Results named 240 MB of posts on disks of 96 MiB. The matchers stopped, and stayed so after all subscriptions but one had ended.

**Cause.** A matcher that could not store bodies stopped following the feed, and the unsubscribes lay further on. Posts were never refused.

**Fix.** The log keeps every body after a matcher's checkpoints anyway, and [missing bodies](missing-bodies.md) are read from it. So a full matcher stops storing and goes on matching and serving.
Each copy in turn is checkpointed with just the bodies that it lacks. Gateways refuse posts while no holder of some group has space, so the log does not fill.
This replaces going back to the checkpoints and fetching all groups anew, of [the earlier design](full-disk.md), and both are gone.

**Test.** `FullDiskTest.resultsThatOutgrowTheOnlyHoldersDiskAreServedAndFreedByUnsubscribes`, and `BadHoldersTest` for the refusal.

**What went wrong on the way.** The first version stayed full in the test: the old checkpoint kept a disk of dead bodies, and the new one did not fit beside them. A replay reads no body and drops the same ones again, so compaction now frees those that the running engine has dropped.

**Cost.** Posts are refused only some seconds after the disks are full, and the log holds the excess. Reads of shed bodies go to the log, and are slower; not measured. One full matcher beside a sound one holds the feed until the log is short of room.

**Looked at again**, since the manual's caveat had only been moved to another promise. `SmallDisksTest` runs whole simulated clusters of 2 to 4 matchers with disks of 2 MiB. It posts until that is refused, cuts the matchers' power, and goes on posting.
Every acknowledged post is in its result, no disk overflows, unsubscribes are taken, and the cluster becomes healthy and takes posts again. It found nothing. What is left is a limit that is refused with its cause: results that name more than the disks hold.
