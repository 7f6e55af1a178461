# After a restore, two planners deposed each other for ever

**Found by** a model that ran `BackupIT` in a loop, after that test had failed in CI with "gave up waiting for up to be ready".

**How it showed.** About one restore in ten to twenty never served. The plan changed ten times a second, and the matchers kept the address `[unknown]`.

**Cause.** A restore takes the planners out of the members, and leaves the plan's `planner` as it was. A standby takes over at once from a planner that is no
member, and its change held only `SetPlanner`. So it was no member either, and the other took over before its next round.

**Fix.** The change that takes over also admits every node that is up, and a planner takes over only when the roster shows it as up. The second part matters:
without it, two planners that the roster does not show would still duel. This also covers a leading planner that was forgotten.

**Rejected.** A wait before taking over only makes the race rarer. Clearing `planner` in the restore changes the log's rules, and leaves the race as it is.

**Test.** `LeadTest.plannersThatAreNoMembersDoNotDeposeEachOther` plays the losing order, with no timing.

**Cost.** None.

**`BackupIT`'s other failure** was its own. Its ledger grows for as long as the backup takes, and it retried all of it in one batch, which past 10,000 lines rightly
got 413. `Ledger` now sends 10,000 lines at a time. Every write is still retried and checked.
