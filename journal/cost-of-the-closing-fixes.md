# What the closing fixes cost, and what they taught

These are the fixes after commit `645490a`. [The entry before](cost-of-the-last-fixes.md) has the timing against the release `8cd0e2e`. No stored format changed; three links did, and the changelog lists them.

| area | cost | bug |
|---|---|---|
| Writes | Log disks with room for under 210 s of feed may refuse writes until that long after a matcher stops. | [tight log](bug-tight-log-leaves-one-copy.md) |
| Writes | A gateway that starts while all routers or half of the groups are down refuses a request with a subscribe whole, so that client's posts wait too. | [cold start](bug-starting-gateway-reorders.md) |
| The log | A survivor of `--without` that restarts before a replacement has joined waits for both others. | [sole survivor](bug-sole-survivor-image.md) |
| The log | **A `--without` that was never carried out, and is left on a dropped node, can now erase the log that serves.** It used to stall it. The fix was kept, since the loss that it ends needed no such slip. | [dropped survivor](bug-dropped-survivor-returns.md) |
| Matchers | Up to 64 posts are read at a leap, or at the first start after 0.1.0. A folder that is refused gives nothing to a rescue. | [history](bug-matcher-history-holes.md) |
| Keywords | Spaced models are found again, and so are some sizes: `x4` finds "2m x 4", and `5 kg` finds "M 2,5 kg". A missed post was judged worse than an extra one. | [spaced models](bug-spaced-model-barred.md) |
| `/v1/changes` | `every_ms` merges nothing where writes are over 2 s apart. | [rest](bug-changes-rest-silent.md) |
| Commands | With many gateways, they take longer to report a cluster that is down. | [patience](bug-patience-ends-before-last-gateway.md) |

## Fixes broke things again

Seven of these fixes caused a new bug, and none of their authors' tests showed it.

| the fix | what it broke | found by | now |
|---|---|---|---|
| No lasting doubt for a retry | A post behind a retried subscribe was acknowledged and not stored | a model reading the change, then on real processes | fixed |
| Comparing posts with the log | A plain `--without` stopped all sound matchers | a model testing the change | fixed |
| Waiting for a sound holder | A matcher that was cut off filled the log's disks | the same | fixed |
| Less space to work in | Small disks overflowed | 3 of 3,000 seeds | undone |
| Inch marks in imports | A value with a backslash was stored cut | a model testing the change | fixed |
| A spare connection in browsers | Several tabs starved each other | the same | undone |
| A higher term after `--without` | See above | the same | open |

The 60 seeds that the test command runs caught none of them. Two older bugs also showed only once in 4,000 seeds each, after the long run had been left out for some time. Run thousands of seeds after any change to a server.
