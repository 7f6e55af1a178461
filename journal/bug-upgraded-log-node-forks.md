# Every upgrade from 0.4.0 forked a log node

**Found by** a tester of streams, who mixed the two releases. No release had the bug.

**How it showed.** A new log node beside two old ones said "this node has forked" at each audit, fetched the feed, and forked again. Two new ones outvoted the sound old leader.

**Cause.** The audit added the digest of the sources' epochs under any rules. That was harmless only while empty epochs digested to 0, which nothing said or tested.
[Ordering loads by their start](bug-older-load-claims-last.md) gave them a clock that begins above 0.

**Why no test saw it.** `UpgradeIT` goes from this build to a patched one, and its case with the real 0.4.0 runs only by hand. The simulation's old nodes are today's code at a lower level.

**Fix.** The epochs count only under rules that keep them.

**Test.** `RulesTest.underTheRulesOfTheLastReleaseAnAuditGivesItsDigest` pins a figure that 0.4.0's own jar computed. The faulty build gave another.

**Cost.** None.
