# The bench's gate called right results inexact, and passed lost expiries

**Found by** a reviewer of the project's failed CI runs, who slowed the bench's stub on purpose.

## Right results were called inexact

**How it showed.** `MarketGateTest` failed once in CI. Its stub had fallen 2 to 4 s behind, and the gate called 77 results inexact.

**Cause.** `Departures` took any removal up to two positions before an edit or a withdrawal for a part of that write. If a late write lands just after its post has expired, the removal is the expiry's,
and the results in between rightly lack the post. The audit of the feed had dropped the removal's reason.

**Fix.** The report keeps whether a removal is an expiry, so its version is now 4. Forced into that order, 6 of the reviewer's 6 runs failed before, and none after.

The stub had a bug of its own. For a resume it worked out what the client held from today's matches, which is wrong once posts leave. After a stall of 11.5 s it broke `progress` in 3 of 3 runs. It now sends all then.

**Test.** `MarketGateTest.aPostThatExpiresJustBeforeAWriteForItLeavesAtItsExpiry`.

## Lost expiries passed

**How it showed.** With the planted bug `LOSES_EXPIRIES` and one stall of 2.5 to 4 s, the gate passed 5 of 5 runs.

**Cause.** An expiry was owed only after 2 s of sampled health, and samples ended with the traffic. A short run with one stall has no such stretch. A test even demanded that pass.

| Option | Verdict |
|---|---|
| Count a gap in the samples as healthy | It fails right clusters after a restart of everything, which is why the gap was excused |
| Go on sampling while the run drains | The check also needs a position that the feed cannot have reached earlier, and the run has no more writes then |
| **Wait for 3 s of unbroken health after the last write, and then send one post** | Chosen. Whatever was due when that time began must have left before that post, and every stream has to pass it |

A run without `--faults` now also fails if the cluster never comes to that rest. It costs no time in a healthy run, which waited those 3 s before too.

**Tests.** `butOneThatIsLostThenIsOwedOnceTheClusterIsHealthy` is the old test's very run, with the opposite demand. `noExpiryIsOwedForATimeOfWhichNoStatusTells` keeps its reason with a stub whose expiries come late.
