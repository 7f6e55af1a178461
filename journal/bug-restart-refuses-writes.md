# A restart in turn refused a modest writer

**Found by** CI, in `RollingRestartIT`, as one 429 for a writer of about 300 writes a second.

**How it showed.** On two cores, two runs of four failed, with 40 and 2,000 refused lines. A patched gateway printed its figures at each refusal. CI's own run was not traced.

**Causes.**

1. *A delay was taken for a queue.* While a matcher returned, most groups were 3.5 to 4.3 s late for 12 s, and the bills showed 70% of the time to spare. Writes that are only delayed come out as fast as they go in, so [the limit of 3 s](bug-late-routers-feed-themselves.md) let in fewer, which lowered the speed that it measured, and so on, down to 58 a second.
   That was also `LateFeedTest`'s [open case](late-feed-guard.md).
2. *Nothing excused a cold cluster.* In its first seconds a write cost 30 to 70 times its estimate. A batch of 17 went in slivers through a slow log until its 4 s were up. Held connections [count as a second writer](bug-keyless-flood.md), which ends a lone writer's excuses.
   The excuse for idle nodes needs every node under a third, and one that has stopped counts as full for 30 s.
3. *An open valve passed less than a shut one.* It opened at the mean rate of the throttled time, about 30 subscribes a second, where shut it passes hundreds. So a batch was refused 6 s after the lag had gone. And each time that it opened wide, batches stopped for 250 ms, until the larger reserve for single writes was earned.

**Fix.** The 3 s, and the holding of subscribes for overload, apply only to a queue of 10,000 positions or more. For five minutes after a node stops or starts, a request whose time is up goes if the lag lasts although callers are held, and all that waits is less work than it has waited for.
A valve never opens to less than its trickle, and is given its reserve.

**Wrong guesses and options.**

| | what happened |
|---|---|
| The excuse with no regard to the lag | A flood of 114% of the spare time has under 4 s of work waiting too. It got in, and another token waited 2.8 s, where it had waited 0.12 |
| A cap of 1.5 s on the debts, against that | No change: the other token was then held itself |
| Excuse whoever writes at its usual rate | Not built. A new cluster or gateway knows no usual rate, and a flood that grows slowly has one |
| Undo the 3 s | Not built. It keeps reads from timing out when the routers' network is full, which takes far more writes |

**Tests.** `RestartSharesTest`, and `LateFeedTest` without its known bug. `RollingRestartIT` then passed four runs of four on two cores, three of them on a draft of the fix, and no request ran out of time.

**Cost.** Not timed: only requests that already wait are affected. Under 10,000 late writes that no bill shows can again make results 10 s late, where it was 3. A keyless flood that is just over capacity when a restart causes a lag can keep that lag up for the five minutes.

**Left.** Writers are still refused if the cold nodes cannot keep up with them, or are over 10 s behind. Several tokens are refused sooner than one: in the model, once together they need about 60% of a cold matcher.

The first two are right, since every further write would make results later. The last is a bug, which `RestartSharesTest.norDoesItIfTheyHaveTokensOfTheirOwn` shows: 232 writes are refused, and none without keys.
The rule that refuses them is the one that keeps a flood in a restart from delaying another token. It was left as it is.

## 0.6.0: a stall left too much owed

`RollingRestartIT` failed again with a store, by 15 refused lines. Its first half minute, repeated on three cores with a gateway that printed its figures, showed that in one run of three.
The log had stood still for 2 s, in a cluster 7 s old. Every request that had waited was then excused at once, which raised the debt to 2.2 s. The next had 95 ms of work left, and was refused for that debt, with the nodes 16% busy.

I first suspected the bound of 0.5 s on the lag, and wrote three sweeps of the model round that. None refused anybody: its prices are never forty times too high. Only the real gateway's figures showed the cause.

| A request whose time is up goes if | in the model |
|---|---|
| as before, but at any time and not only after a restart | Ten cases of `FairShareTest` fail, with loads that no bill shows 21 to 51 s behind. So `Restarts` cannot go yet, and for five minutes after a restart the limit of 15 s does not hold for such loads |
| all that waits is under 0.5 s plus half the lag, at any lag | A keyless flood of short posts delays others by 2.1 s, where 0.3 is the limit |
| all that waits is under the lag, and nothing else | Writers who need 84% of a cold matcher are refused |
| **as before, or at a lag over 0.5 s if all that waits is under 0.5 s plus half the lag** | Kept. It takes the place of the rule for tokens, and the known bug's case passes. Tokens that need 73% of the cold matcher are still refused, which is the known bug now |

`aFloodDoesNotKeepUpTheLagOfARestart` holds what the rule for tokens was there for.
