# The upgrade from 0.4.0 failed one check, and so did 0.4.0 alone

`UpgradeIT.theLastReleaseComesToThisOneAndFencesOnceFinalized` is run by hand, since it needs the last release. It had
passed on `eb381ae2`. It then failed four times in a row with "progress passed a match that was not sent".

| Upgraded to | Failed checks of `/v1/changes` |
|---|--:|
| A draft of the fixes of fences and loads, on crowded cores | 11 of 528,111 |
| A draft of the fixes of damaged shards | 4 of 353,697 |
| `f0390e7c` | 3 of 255,526 |
| `f28ec070`, from before all those | 1 of 229,921 |
| **Control:** nothing; nine restarts of machines on 0.4.0 | 12 of 233,474 |

The first guess was that the new fixes had broken something, but `f28ec070` fails too. The control shows that 0.4.0 breaks
this promise by itself, as the changelog says: its `progress` passes the first matches of a subscription with `existing`,
and it can lose a match of a result that has waited.

**Traced.** A fifth run printed each miss. All six were subscriptions with `existing` whose first change the connection had not
yet sent, and at each a gateway and a matcher of 0.4.0 were running. Two came when no other release was. Five were sent later on the
same connection. None came after the last such node had stopped, and the second kind of miss did not show.

**The test now** excuses that one kind, and only at positions at which an old gateway and matcher ran. A second reader found that a
first form excused too long: also between the upgrade and the way back, and while the last machine came up again. The
second kind is not excused, so it may still fail a run. Every other run of the checker is as strict as before.

**No fix is possible here**, since the code that sends the early `progress` is the old release's own.
