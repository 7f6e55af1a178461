# A leader on crowded cores steps down while another log node restarts (open)

**Found by** a whole run of the tests. `RollingRestartIT` had one 503 among 50,213 writes, 20 s after its cluster had started.
No write was lost.

**How it showed.** `log-1` was restarting. The leader stepped down when its only follower had been silent for 452 ms. The
next one did so after leading for 517 ms, and the third came 2.3 s later. One write waited 5.2 s, past the gateway's 5 s.
`FiveLogsIT` went through over 100 terms when its nodes had one core between them, perhaps for the same cause.

**Likely cause, from reading.** `Elections.shouldGiveUp` would have waited 1,500 ms both times. So it was Ratis's own check,
which comes after 300 ms with nothing to do. `Elections` holds that off by giving it work, which has two gaps:

- It gives none while it waits out a pause of its own, and on crowded cores that can be all the time.
- After a pause of the whole process, Ratis's time has already run out. The leader's times of sending suggest such a pause.

**Not tried.** Giving work during the wait closes only the first gap. The second needs Ratis's longer time-out raised to the
patience, with `Elections` making a deaf leader step down by itself. That time-out also paces votes, so the pauses in
[log-write-pauses](log-write-pauses.md) must be measured again.

**Test.** None yet. One could stop a follower, freeze the other two nodes for 600 ms, thaw the leader first, and demand the same term.
