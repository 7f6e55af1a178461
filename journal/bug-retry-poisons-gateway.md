# One retry at a change of leader made a gateway refuse it for good

**Found by** a model testing the core.

**How it showed.** The leader was paused while a client retried stored posts. That retry got 503, and so did every later one through that gateway, with `healthy` true, until the gateway restarted.

**Cause.** Our own fix in [bug-duplicate-at-reused-position.md](bug-duplicate-at-reused-position.md). One retry in 65,536 has the attempt bits of its first try. If its request was resent, it was taken for newly stored, at an old
position. `Doubts` took that for proof of a log that gives positions out again, and refused every duplicate there.

**Fix.** Such an answer proves nothing, so that one write gets no answer and raises no doubt. The next retry has other bits, and is a duplicate.

**What lost.** To call it a duplicate at once. On a log that has lost writes, the same answer is a write at a position that is given out twice, and that would confirm it.

**Test.** `ResendTest.oneThatIsResentTooLeavesLaterRetriesDuplicates`.

**Cost.** On a log that has lost writes and not yet heard so, a write whose first answer was lost leaves no doubt behind. That was already so for one that timed out.

**The first fix had a bug of its own**, which a model found by reading it. It returned before a subscribe's anchor and lane had been read, so the later verdicts of that request were read from those bytes. A verdict is now read whole before
it is judged. `ResendTest.aSubscribeThatIsRetriedSo…` shows it.
