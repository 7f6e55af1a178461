# A delayed sending stored a subscribe twice

**Found by** a tester of the core, with a relay that held a gateway's bytes to the log for half a second.

**How it showed.** A batch of a put and a subscribe with no key was sent once, and got 200. Its owner had two subscriptions.

**Cause.** The resend arrived first, and its put had lost a race. The editor looked the id up again, and sent a new request, in which the subscribe had a new made-up key. Then the first sending arrived. Its put was now a duplicate, and so held
nothing up, and its subscribe was unknown to the log.

| option | verdict |
|---|---|
| Answer 503 when a resent edit is stale | Right, and three lines. But every lost race during a restart in turn would fail a write |
| Give a keyless write its key once | It mends the subscribe. A keyed line that was told "nothing was stored" could still be stored by the late sending |
| Let a stale duplicate hold up its request in the log | It needs a new level, so it would not help until the finalize. It also holds up retries whose shard is silent |
| **The next try keeps the keys and the attempt bits of the stray sending** | Kept |

**Fix.** A stale outcome of a resent request says how the write was named there, and the editor's next run uses the same name. The log already stores nothing of a request once one of its sendings has stored something, and now takes both for one request.
If the editor gives up before that, the writes are answered as in doubt, and no longer as "nothing was stored".

**Cost.** No format changes. After a resend, a conflict in the next run gets 503 once, as it does in the resend itself.

**Tests.** `EditorTest.aFirstSendingThatArrivesAfterTheEditsSecondRunStoresNothing` and `writesThatAreGivenUpWhileTheirFirstSendingMayArriveAreInDoubt`. Both failed without the fix.
