# `/v1/changes` lost a match of a result that had waited

**Found by** a tester of exact results, twice, on real processes with default settings.

**How it showed.** A subscription's only `change` had a post in `order` that no `added` ever brought, and `progress` passed it. Reads were right. One case took a long catch-up and a matcher that
paused for 2 s. The other took a slow reader, and a router and a matcher that restarted together.

**Cause.** A page leaves a short result out, and the gateway remembers only from where matches are owed, not for which results. The copy that answers the next lap works that out from its own dates.
It was wrong in two ways.

- A lap that is cut short has several aims. A copy that lagged took a whole wait in one step, across a middle aim, and a step told only of waits that had begun before it. The guard against that
  looked at the lap's first aim alone.
- A copy that replays under a summary from the future is not sent the posts that came and went. It is never short, so its dates show no wait at all.

**Fix.** A trail now tells of every wait that ends, which made the guard needless. And a copy that has not been exact since the last lap takes every result for owed.

| not built | why |
|---|---|
| The gateway names the results that were left out | A mass expiry makes millions short, so the list needs a bound, and this rule beyond it. It also changes the protocol |
| Every result is owed whenever one is | While the store is down, each round would repeat all changes since it went |

**Tests.** `OwedMatchesTest` has one for each case, and both failed first. A third shows that a result that did not wait is not repeated.

**Cost.** 88 bytes of history for a wait that lies within one step. If a new copy answers just after a wait, its group's changes since that wait began come twice.
