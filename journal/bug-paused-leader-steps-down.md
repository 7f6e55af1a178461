# A leader on crowded cores steps down while another log node restarts

**Found by** a whole run of the tests. `RollingRestartIT` had one 503 among 50,213 writes, 20 s after its cluster had started.
No write was lost.

**How it showed.** `log-1` was restarting. The leader stepped down when its only follower had been silent for 452 ms. The
next one did so after leading for 517 ms, and the third came 2.3 s later. One write waited 5.2 s, past the gateway's 5 s.
`FiveLogsIT` went through over 100 terms when its nodes had one core between them, perhaps for the same cause.

**Cause.** `Elections.shouldGiveUp` would have waited 1,500 ms both times. But Ratis looks at the followers by itself, with its
own time-out of 300 ms, on two occasions:

- When its leader has had nothing to do for that long. `Elections` held that off by giving it work, but gave none while it waited
  out a pause of its own. After a pause of the whole process, Ratis's time had run out already.
- At every pre-vote. A node that has just restarted asks for one, and so does a follower whose leader has paused. The first reading
  of the code missed this; it is in `VoteContext.checkLeader`.

**Fix.** A leader's queue of events now yields a look at the commits whenever it would have come up empty, so Ratis never finds
itself idle, whatever runs first after a pause. A leader that is still being patient turns pre-votes away, which Ratis would
have refused too had it not stepped down. So `Elections` alone says when a leader gives up, and its nudges every 10 ms are gone.

**Not chosen.** Raising Ratis's time-out to the patience. It also paces votes, so every lost round would have cost up to 1.5 s.

**Tests.** `ElectionsTest.aLeaderIsNotDeposedWhileItsOwnTimerCannotRun` and `aPreVoteDeposesALeaderOnlyWhenItsPatienceHasRunOut`,
which both failed before. On real processes, with one log node down, the other two were frozen for 600 ms and thawed 100 ms apart,
each first in turn. That cost an election in 13 of 15 tries before, and in none of 15 after.

**Cost.** If a leader cannot be heard by its only follower, that follower's pre-vote now waits 1.5 s instead of 300 ms. No election
could be won meanwhile, since it needs the leader's vote to arrive.

`TwoMachinesReturnIT`, which had [always failed on two cores](bug-spellings-swamp-the-store.md), then passed there twice in two runs. Their random tags were not the worst one, so this fix may not be the reason.

**The first of those tests was flaky.** In a warm JVM it could stop the leader's timer 40 ms after the election, before that timer's first look, which is what keeps Ratis busy. That happened in 49 of 208 starts. A running timer looks within 150 ms, and Ratis not before 300 ms. The test now waits for that look.
