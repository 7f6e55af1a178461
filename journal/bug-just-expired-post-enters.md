# A post that has only just expired enters results (open)

**Found by** the tester who recorded clients under faults, and traced by another. Five posts came 56 to 143 ms after their
`expires_at`, and stayed until the sweep. On idle cores the margin was about 5 ms.

**Cause.** `Expiries` goes by a lower bound of the hosts' time, so that no post expires early. That bound lags by as long as
the clocks' reports were on their way.

**Not tried.** No margin of zero can hold beside "never early". Keeping the highest bound of the last few reviews would narrow it.

**Test.** `ExpiredPostsTest.soDoesOneThatHasOnlyJustExpired` is expected to fail.
