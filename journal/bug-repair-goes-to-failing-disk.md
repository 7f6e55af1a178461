# Repairs were sent to a matcher whose disk took no writes

**Found by** a model testing the core, with a file size limit of 0 on one matcher and the death of another.

**How it showed.** Half of the repairs went to the matcher that `status` already named. Those groups had one live copy for 126 s, in place of 7.

**Cause.** The planner knew a matcher's room, but not that its writes failed. It gave a copy up only after two minutes.

**Fix.** The planner reads `disk_failing` from the roster. Such a matcher receives nothing, and a copy that is on its way there is made elsewhere at once. It can still give copies away, which a full disk needs.

**Wrong guess.** I first gave up only the moves that the planner remembered. A planner that takes over remembers none, so the rule now goes by the copy itself.

**Tests.** `RepairTest.noCopyIsSentToAMatcherWhoseDiskTakesNoWrites` and `aCopyOnItsWayToADiskThatFailsIsMadeElsewhere`.

**Cost.** A passing failure of a disk can cause a fetch that a wait would have saved.
