# After two clocks went back, matchers held results for a sweep that was not coming

**Found by** seed 4 of `SleepTest`'s trap, where the `progress` of readers of changes stood still for 6 s.

**Wrong guesses.** Merges that cut rounds short, and waits for sleepers to wake. Rounds took milliseconds, and wakes under 50 ms. The pages withheld results.

**Cause.** After a calm, the simulation makes the wrong clocks wrong again. Two hosts were then a day slow, so the store rightly stopped sweeping. Matchers still went by a roster from before that, took the unswept posts for [overdue](bug-expired-posts-after-outage.md), and held their results.
Earlier suspicions had made the pause before the next roster long, and it may be 30 s.

**Fix.** When `CheckedClock` agrees that a time has passed, after 2 s in which it did not, it fetches a roster at once, and its pauses begin again at 1 s. No post is overdue sooner than 2 s after sweeps stop. The wrong wait is then that of one answer, 1.2 s.

**Test.** `ExpiredPostsTest.norDoClocksThatGoBackAfterAnEarlierWaitHasEnded`, which fails without the fix.

**Cost.** A matcher whose suspicions come and go fetches more rosters. Not timed. Clocks that go back amid an unbroken wait are still noticed only after the pause.
