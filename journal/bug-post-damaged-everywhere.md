# A post that no node had held up streams and backups, and the remedy ended its whole group

**Found by** a model reading what the mending of bodies had left.

**How it showed.** A subscription that named the post got 503, its streams sent no `progress`, and backups failed. The operator could not learn its id, so the only remedy was to give up the whole group.

**What cannot be mended.** The result has a post whose bytes are on no disk, so it cannot be served. A `progress` would say that it had been, and a backup without the post would hide the loss. Nor can the cluster end the
subscription by itself: a disk that fails its reads for an hour looks the same, and then brings the post back.

**Fix.** The remedy now costs only those subscriptions. Matchers report the bodies that they find nowhere. `give-up` lists them in its step, and each copy becomes a new group without the
subscriptions that name one. Their streams get an `end` and go on, and backups work again.

**Test.** `DamageTest.givingUpADamagedGroupEndsOnlyTheSubscriptionThatNamesTheBody` and `BadHoldersTest`. The simulation's operator now reads the disks itself before it believes that a body is nowhere.

**What the first version got wrong,** all found by a model testing it. It took a body for lost half a second after it was missed, if every matcher was up. So an order given while the matcher that had the post was starting ended
sound subscriptions. It took an empty list for "too many to list", and then ended all old ones, though the list is also empty just after the posts have come back. And it waited for the second holder to notice the damage by chance.
Now a holder lists bodies only while every other matcher's last answer was a full one, and a matcher that may not lend yet gives none. One holder's list is then enough, and no list means no give-up
(`DamageTest.aBodyIsReportedAsMissingOnlyWhileEveryOtherMatcherHasSaidThatItLacksIt`).

**Cost.** A status lists at most 4,096 bodies. More take another order.

**A suspected loss that was none.** A model testing this let a post rot on both holders while a third matcher with a spare copy was down, started that one, and repeated `give-up` meanwhile. The first round
always held, and a second round on the same cluster ended the subscription in 2 of 3 runs. Rebuilt on real processes, with an order every 10 ms:

| the third matcher, when it was stopped | rounds | orders accepted |
|---|--:|--:|
| had the post, and still had it after its start | 18 | 0 |
| had handed its spare copy back, and the post was garbage in a file that no checkpoint named | 1 | 1 |
| had compacted that file away | 5 | 5 |

The first round makes the holders whole, so the third drops its spare. Its file shows the post until the next compaction, or until a start deletes it, which comes before it lends anything. So a script that looks for the
post before the start takes it to be there, by the luck of compaction. In no round did a running matcher have the post of a subscription that was ended. The first script is gone, so that it made this mistake is an inference.

**Still open.** The stream's `progress` waits until the give-up (`DamageTest.aStreamGoesOnBesideABodyThatNoNodeHas`, a known bug). Every way round that gives some client a wrong answer:

| option | what goes wrong |
|---|---|
| Send `progress` without that result | It says that the client's last result is exact, or on a new stream that all have come |
| Send a new event first, which excepts the subscription | Clients of the releases ignore events that they do not know, and are misled in the same way. It would have to be asked for |
| Leave the post out, or end the subscription unasked | Neither can be undone when the disk reads again |

With a store, a matcher gets the post from there.

**Backups no longer wait.** One takes a snapshot that lacks only bodies which a holder lists as being nowhere (`DamageTest.aBackupTakesAllButABodyThatNoNodeHas`). It hides nothing: the command exits with 1, as it does
[with a store](bug-unreadable-record-stops-shard.md), and the restored checkpoint still names those bodies.
