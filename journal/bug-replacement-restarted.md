# A log node that was restarted while it was being filled never joined

Found by a model testing the log.

**How it showed.** The node stayed at position 0, and nobody logged anything.

**Cause.** It took a new peer id, and the leader was still filling the last. Ratis 3.3.0 looks at its staging time-out only when the staged peer answers, or when the leader has had nothing to do for 300 ms.

**Fix.** When a node asks to be swapped in while a swap is under way, the leader has Ratis look at that time-out. It does not look otherwise, since a peer that is merely frozen for 3 s would lose what it has fetched.

**Test.** `ReturnTest.aPeerThatDiesWhileItIsFilledMakesWayForTheNext`.

**Cost.** One more private method of Ratis is called, in `Elections`. The restarted node still fetches the feed from the start.
