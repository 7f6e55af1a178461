# A post that had only just expired entered results

**Found by** the tester who recorded clients under faults, and traced by another. Five posts came 56 to 143 ms after their
`expires_at`, and stayed until the sweep. On idle cores the margin was about 5 ms.

**Cause.** `Expiries` goes by a lower bound of the hosts' time, so that no post expires early. That bound lags by as long as
the clocks' reports were on their way.

**Wrong guess.** That no margin of zero can hold beside "never early". That is so only if the gateway must decide at once.

**Fix.** If the gateway's own time has passed a post's expiry and the lower bound has not, the request waits for the difference, and the post is then marked. It waits before the fair shares, and is dropped if the gateway was paused meanwhile.
A gateway that has heard too few hosts for any lower bound took every expired post for live. It now refuses those, as in its first second.

A post is judged when it comes. One that expires on its way to the log enters, and leaves with the next sweep. So does one whose expiry most clocks have passed by over 2 s more than the bound, since some of those are wrong.

**Tests.** `ExpiredPostsTest.soDoesOneThatHasOnlyJustExpired`, which was a known bug, and `aFastGatewayRemovesNoPostEarlyForThat`.

**Cost.** A request with such a post waits as long as the bound lags: milliseconds, and at most 2 s.
