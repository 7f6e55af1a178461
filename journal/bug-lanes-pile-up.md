# Empty lanes stayed piled up on a few matchers

**Found by** a model looking for the cause of [uneven surges](bug-surge-after-allowance.md), in the planner's test rig.

**How it showed.** Three of six matchers were lost and came back, one after another. One then held two lanes and one held none, for good, so the next surge would give one matcher twice its share.

**Cause.** A surge is dealt to every lane alike. A repair or a move for load puts a lane beside another. Once the lane is empty it has no load, and the planner never moves an empty group.

**Fix.** `LaneSpread` moves an unsplit lane to a matcher that has at least two lanes fewer, if that leaves the matcher within its share. It moves one at a time, and only in a round with no other step. Each move lowers the sum of the squares of the counts, so it ends.

**Wrong guess.** I first moved only empty lanes. But a few subscriptions stay in the lanes after any surge, so that would have helped only a cluster that never had one.

**Not done.** Keeping `Balance` from moving a lane beside another. While lanes have load, their load should decide, and a change there needs runs at full size. So a surge that follows others within seconds, or while
the planner is paused, can still find the lanes where that load put them.

**Test.** `RepairTest.aMatcherThatReturnsGetsItsShareOfTheLanesAgain`, which failed first. `theLanesAreEvenWhileThePlannerIsPaused`, a known bug, shows what is left.

**Cost.** A move for each lane that was displaced. It counts in `moves`.
