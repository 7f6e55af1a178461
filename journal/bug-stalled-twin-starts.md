# A second process under one name started, since it had stalled

**Found by** `DuplicateNameIT`, once, on crowded cores.

**How it showed.** A second `matcher-1` was not refused at its start. It ran until a log node hung up on it, and then stopped with status 70. The first one was not harmed.

**Cause.** A starting node gives the log nodes 2 s to say who has its name. That went by the clock, so it ran out while the process itself stood still, as a cold one does on busy cores, and the answers lay unread.
We infer this from the code, and from the newcomer's losing the later contest, which it would have won had the log nodes said that the first was down.

**Fix.** The wait is counted in steps of 100 ms, so a stall takes one. A stall that outlasts the links still ends in the later check.

**Test.** `DuplicateNameTest.aNewcomerThatStallsWhileItAsksStillWaitsForTheAnswers`, which fails without the fix.

**Cost.** A starved node waits longer for a log node that is cut off.
