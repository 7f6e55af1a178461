# A fast clock let an older load undo a newer one

**Found by** a tester of imports.

**How it showed.** The log leader's host was an hour fast. While an older load waited, another of the three hosts went down. That load then undid the newer one, and exited with 0.

**Cause.** [Loads are ordered by age](bug-older-load-claims-last.md), which `Epochs` counts by the entries' time of day. With two hosts heard, the leader takes its own clock, and every age grows by an hour.

**Fix.** Each entry says how much time has passed since the one before, by its leader's steady clock. A new leader counts from the last entry that it applied, so an election loses only that entry's way to it. An age is thus never too high, and one that is too low can only make a load give up.

The time for which no log node ran is left out. Only a time of day could tell it, and a restart is just when that jumps.

**Tests.** `FencesTest.aTimeOfDayThatJumpsAheadMakesNoJobOlder` and `aJobAgesThroughAnElection`. The test of a restart demanded that its minute counts, and now demands that it does not.

**Cost.** Two or three bytes an entry, at format level 2. A load that waits out a restart of all log nodes may give up, if the load before it began less long before than that outage lasted. It says so, and can be run again.
