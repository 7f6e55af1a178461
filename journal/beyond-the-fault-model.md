# Two losses that follow from losing every disk that knew

Both were listed as open bugs, each with a test that asked for the lost fact back. No code can pass those tests, so they are now limits in the manual, and the tests assert what users are told.

## Whether a lost id had been unsubscribed

It takes the disks of all a group's holders, after the log has trimmed the unsubscribe. Take two histories that differ only in whether that one record was an unsubscribe of this id or a post that matched nothing. Once it is trimmed and has left the retry
window, the feed, the plan and every other group are the same in both. Whatever answers after the loss answers alike in both, and so is wrong in one unless it says that it does not know.

| option | why not |
|---|---|
| The log keeps the set of live ids | It is a third copy of one fact, so it only moves the limit to three more disks. It also puts state that grows with the subscriptions into a checkpoint that is written every second |
| End such a stream as `unknown` | That reason means an id that was never issued, and clients treat it as their own mistake |
| A fourth reason | Programs switch on the three that there are, and most such ids do need their user told |
| **`lost`, with a `detail` that says so** | Chosen. A read's 410 already said it. A stream's `end` and `nearwatch watch` now do too |

No data is lost by it, but it is the usual case once it can happen: 3,990 of 4,421 unsubscribed ids in one run.

## Writes on lost log disks, and results that had taken them in

It takes two log disks. An acknowledged write is on a majority, which may be just those two, so nothing can bring it back. A result that took in such a post has dropped the one that it displaced. If the feed is trimmed past that one, no disk has it: the history
in which it existed and the one in which a farther post held its place leave the same bytes.

To prevent that, matchers would have to keep a state from before whatever the survivor lacks. A log node can be behind for any length of time, so that means trimming nothing while one is down. The loss of one machine, which the cluster must ride out, would then
in time stop all writes, for the sake of a fault that it does not promise to survive. A backup is such a state, kept where it costs the log nothing.

The product knows which results are affected, and ends just those as `lost`, after an operator's `give-up`. It never shows one with a post missing (`MissingHoldersTest.anOldSubscriptionOutlivesAForcedRecoveryUnless…`).
