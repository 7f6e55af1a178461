# `progress` was over 2 s late while `healthy` was true

**Found by** a model reading the delivery code, and seen in simulation and on a starved cluster.

**Causes.**

1. Health counted only results. If the late group had no news, every result was fresh, however old the last `progress`.
2. Positions never fall. A result of a prompt group moves the stream to the present, and a group that is `t` late then needs `t` to get there. The last `progress`, already `t` old, ages to `2t`.

The second is a trade, and no slip: if prompt results wait `d`, `progress` ages to `2t - d`. For both to stay within 2 s at a lag of 1.4 s, the prompt results must wait. With one cut at a time they could not wait
steadily, since a busy watch's one later version is always at the present.

**Fix.** A stream whose `progress` is overdue counts as served only to where that `progress` would have been. And behind a moving group that is 0.7 to 2 s late, a stream lines up a cut every 200 ms, with one version of
a watch beyond each. Under 0.7 s the doubled lag fits the promise, and waiting would only make results later. Over 2 s nothing can keep it, and an overloaded gateway should not hold more versions.

**Tests.** `ServedTest.progressIsWithinTwoSecondsWhileResultsAreProvenFresh` was the known bug, and passes with the first half alone. `aGroupThatStaysLateDelaysProgressByLittleMoreThanItsLag` failed until the second.
`ChaosTest.theSameHoldsBehindGroupsThatStayLate` checks every event meanwhile. In 400 seeds of each of its three runs, streams left a line of three or more cuts 5,942 times, and dropped a line for want of memory 833 times.

**Left.** When a lag begins, the stream has already run ahead, so the first `progress` may take `2t`. So may each on a stream with `progress_ms` over 200, which must not delay results. `healthy` is then false.

**Cost.** In that range of lags, the prompt groups' results on the stream are all about `t` late, where they were from 0 to `t`. A watch may hold eleven unsent versions in place of two, within the same limit of memory.
`healthy` is false in more cases.

**On real processes,** a model testing this fix delayed both copies of one group by 1.2 s. With the delay between router and matcher, `progress` was 1.4 s old at the median, and 2.6 s at worst. With it between matcher and gateway,
`progress` was 4 to 8 s old, and up to 10 s with splits, much as before the fix. `healthy` was then almost always false, and none of about 300,000 events was wrong.

## Behind a slow link it was still late

This has since been [partly fixed](bug-slow-link-delays-progress.md).

**Cause.** Credit comes back one round trip late, and a matcher takes late credit for a busy gateway. Behind 1.2 s it sends changes only at every 32nd tick. The stream's cuts lie between those, so it misses
them and runs ahead again. Ticks are cut only when somebody writes, so 32 of them took over a second in the real run, and a missed cut cost that much more.

| tried, in simulation with ticks of 15 ms | age of `progress` |
|---|---|
| Today's code | a saw from 1.2 to 2.6 s, at worst 3.1 |
| The matcher ignores the age of its credit | 1.2 to 1.4 s, which proves the cause. But a gateway that is really busy then gets three times the events, and `OverloadTest.aGatewayThatIsSlowToGiveCredit…` fails |
| The stream keeps its round cuts while a group is late | no change |

**Not fixed.** A matcher cannot tell a long link from a busy gateway or a narrow link, and those need the fewer cuts. Taking off the shortest recent round trip would also excuse a gateway that stays overloaded. No change to the
stream alone can do, since the lag and 32 sparse ticks are over 2 s already. It takes a fault, `healthy` is false, and nothing is wrong, so I did not risk the protection against overload.

**Test.** `ServedTest.aGroupBehindASlowLinkDelaysProgressByLittleMoreThanItsLag`, a known bug.
