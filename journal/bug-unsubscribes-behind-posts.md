# A client's unsubscribes waited behind its refused posts

**Found by** a model testing full disks. The cluster refused posts until subscriptions were ended, and the client held its unsubscribes behind those posts.

**Cause.** A 429 for lag or full disks refuses a whole batch, and the client sent the same mixed batch again. Refused posts could also fill its queue, so that an
unsubscribe blocked or was rejected.

**Fix.** After two 429s in a row, the queued unsubscribes move to the head and go in batches of their own. They have their own room in the queue. Storing them renews
nobody's patience, or a steady trickle of them would keep a refused post waiting for ever.

| not built | why |
|---|---|
| A queue and a sender for unsubscribes | A later post could overtake one, and reach a subscription that the caller has ended |
| Overtaking at the first 429 | One busy gateway would make a subscription miss the post just before its end |
| Letting subscribes overtake too | They would match posts that the caller made before them |

**Tests.** `WritesTest.unsubscribesGoAheadOfPostsThatWaitForThem`, with `oneBusyGatewayLetsNoUnsubscribeOvertake` and `aPostThatIsOvertakenStillRunsOutOfPatience` for the
other side, and their twins in `writes.test.js`.

**Cost.** A subscription may end before a refused post that was made earlier. An unsubscribe still waits for the pause between two tries, which is at most 3 s.
