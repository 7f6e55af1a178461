# Posts that were dear enough were never slowed

**Found by** a model reading the code.

**How it showed.** In tests, a group whose steps took 4 s fell ever further behind and no post was refused. Neither was any where the matchers managed 200 posts a second of 800.

**Cause.** A copy that does not move for 2.5 s was taken for frozen, and a fault must not refuse posts. And every gateway let 1,000 posts a second pass, whatever the copy's speed.

**Fix.** A copy that stands still twice without catching up between is timed over its steps, until it stands for twice as long as the last time. What passes beside a gateway's share is at most a fiftieth of the copy's speed.

**Tests.** `LagTest.aGroupWhoseStepsTakeSecondsIsOverloaded` and `ThrottleTest.postsThatAreMatchedByHundredsASecondAreSlowedToThat`.

**Cost.** Two stalls of all routers in a row can now slow posts, until the groups are within 3 s again.

**Left.** A step of over 5 s closes the matcher's links, and the gateway then times its copies afresh. A matcher that lags still narrows late and is sent more posts. That lowers what an overloaded cluster gets through,
but has a floor, since no matcher can be sent more than every post, and the valve goes by the speed that it measures. Raising the floor would be speed work.

## Steps of over 5 s, on real processes (open)

**Found by** a model testing the core, as results that were 47 s late. Every 6 s it sent 90 posts of up to 2,500 words, each of which mentioned most of some thousands of phrases that were subscribed.

**Wrong guesses.** The router that had been killed: it happens with no fault too. And the known delay from [long posts](bug-costly-posts-delay-all.md): these are 0.5 MB a burst, well inside that window, and dear for the matchers.

**Cause.** Two things met. The model ran the nodes with `-XX:TieredStopAtLevel=1`, under which the engine's vector code is not compiled to vector instructions; stack dumps showed the matchers there. So one step took 10 s or more.
That is the case left above: the links closed, `slowest_group_lag_millis` was 0 in most samples while matchers were 30 s behind, and nearly all posts were taken.

| 13 nodes on three cores, no fault, one run each | worst wait | afterwards |
|---|--:|---|
| With that option | 34 s | not healthy when the run ended |
| Without it | 4.9 s, in the first seconds | healthy |

Every answer was exact in both. The gateway's blindness is real all the same, and nothing bounds the lag while such a flood lasts.

**Not built.** Timing a group in place of its copies would survive the closed links. But a gateway cannot tell a silent step from a matcher that keeps crashing, and would then refuse everybody's posts for one broken group. It would
also act only after two such steps. The right cure is a matcher that speaks during a step, which changes when its copies may be read.

**Test.** `LagTest.aGroupWhoseStepsOutlastItsLinksIsOverloaded`, a known bug.
