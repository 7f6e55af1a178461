# Keeping the speed work that came with the fixes for full disks

**Problem.** After the release 8cd0e2e came a line of work that mixed fixes (full matcher disks, a dispute between log nodes, a purge of Ratis's newest segment) with speed work (trunks, lingering, a
faster checksum, routers that fill in steps). Only its final tree was left, about 490 files, without its commits. From then on only correctness counted.

| option | why not, or why |
|---|---|
| Drop it, and write the fixes again | Seed 6106 alone had taken a new way to count and free disk |
| Pick the fixes out | They share link formats and classes with the speed work. The mix that was left would never have run |
| **Keep it whole**, as commit 44c6847 | That very tree had passed over 10,000 seeds, and all tests but `BackupIT`, whose two causes lay elsewhere |

**What it cost.** That commit is too large to review, and the builds that the figures name are not in the history. Its fix for surges turned out [not to be enough](bug-surge-after-allowance.md).

**A lesson.** Two tests of the simulation with fixed seeds began to fail, and to pass again, as unrelated changes shifted their histories. Both were real bugs
([one](bug-declined-ask-waits-on-slow-router.md), [two](bug-healthy-flaps-for-log-node.md)). Such a failure has to be followed on its own commit, since the next one may hide it.
