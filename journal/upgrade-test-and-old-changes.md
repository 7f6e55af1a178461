# The upgrade from 0.4.0 fails one check, and so does 0.4.0 alone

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

**Not shown.** No single failure was traced to a node of 0.4.0, so a fault of mixed clusters could hide among them.

The test is unchanged, and so it fails. A sound replacement would excuse only those two kinds of miss, and only until the
last old node has gone. Until then it cannot join CI.
