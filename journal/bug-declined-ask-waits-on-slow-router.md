# One slow router stopped two matchers, though two other routers were well

**Found by** `SlowRouterTest`, which began to fail after unrelated changes had shifted its seed's history, and passed again after the next.

**How it showed.** Two of three matchers stood at one position for over 6 s, and reads failed.

**Cause.** A router declines asks while it takes in summaries, even for ticks that lie seconds ahead. An ask that two routers had declined at their start rested with the third. When that one
turned slow, the pool looked for another router, but never at those that had declined. It forgot refusals only when every router had declined.

**Fix.** An ask whose router is late or silent, and that has nowhere else to go, forgets who declined it. Patience still doubles with each move, so it cannot go round for ever.

**Wrong guess.** I took it for a fault of the new bound on tick messages, which had landed just before. Printing the oldest unanswered ask showed the two stale refusals.

**Test.** `PoolTest.aRouterThatDeclinedWhileItStartedIsAskedAgainWhenTheOtherTurnsSlow`, which depends on no seed.

**Cost.** A router that still cannot serve is asked once more.
