# A fast clock lets an older load undo a newer one (open)

**Found by** a tester of imports.

**How it showed.** The log leader's host was an hour fast. While an older load waited, another of the three hosts went down. That load then undid the newer one, and exited with 0.

**Cause.** [Loads are ordered by age](bug-older-load-claims-last.md), which `Epochs` counts by the entries' time of day. With two hosts heard, the leader takes its own clock, and every age grows by an hour.

**Not tried.** Entries could carry the steps of a steady clock.

**Test.** `FencesTest.aTimeOfDayThatJumpsAheadMakesNoJobOlder` is expected to fail.
