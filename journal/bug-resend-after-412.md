# The clients stored a write twice, by answering a 412

**Found by** a tester of the clients' record, with a proxy that lost one answer and a retry window of 5,000.

**How it showed.** A put was stored and its answer lost. Somebody else withdrew the post, and the feed moved on by a window. The retry got 412, as it should. Both clients took the new position, sent the lines again, and gave an ordinary receipt. The post was live again, in 8 cases of 8.

**Cause.** The date belonged to the client, and any receipt or 412 renewed it. It must belong to the write.

**Fix.** `WriteGuard`, in both clients. A write keeps the position that was seen at its first try in doubt, and a batch is dated by the least of its writes. A 412 fails those that set the date, as passing, and the others go again. Unsubscribes are exempt.

**What that broke at first.** A new client's date is 0, and an idle one's is old. If such a first try is lost, the retry gets 412 though nothing was ever stored, so one frozen gateway would fail a write that is promised a minute of retries. Options:

| option | verdict |
|---|---|
| Date anew if little time has passed | The client knows neither the window nor the feed's rate |
| Ask for the position after the failure | It must be from before the try |
| Ask `/v1/sources/` | Needs a token that may post, and a finalized cluster |
| **An empty batch, dated 0, before the first try** | Any writer may send it, on the path that proxies pass already. Its 412 has the position |

**Cost.** One more round trip for a client that was told no position for 30 s. On a busy cluster it replaces the 412 that the batch itself would have got. A gateway of 0.4.0 answers the empty batch with 200, so during the upgrade such a write can fail as passing.

**The same mistake nearby.** A post that was refused while a later line was stored went to the queue of refused subscribes, and could be stored after its own withdrawal. Posts now keep their place, and no write is sent again once a later one to its id is stored.

**Tests.** The first five cases of `both-clients.txt`, which both clients play, and `PauseTest` for the empty batch.
