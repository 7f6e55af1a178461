# Empty lanes stayed piled up on a few matchers

**Found by** a model looking for the cause of [uneven surges](bug-surge-after-allowance.md), in the planner's test rig.

**How it showed.** Three of six matchers were lost and came back, one after another. One then held two lanes and one held none, for good, so the next surge would give one matcher twice its share.

**Cause.** A surge is dealt to every lane alike. A repair or a move for load puts a lane beside another. Once the lane is empty it has no load, and the planner never moves an empty group.

**Fix.** `LaneSpread` moves an unsplit lane to a matcher that has at least two lanes fewer, if that leaves the matcher within its share. It moves one at a time, and only in a round with no other step. Each move lowers the sum of the squares of the counts, so it ends.

**Wrong guess.** I first moved only empty lanes. But a few subscriptions stay in the lanes after any surge, so that would have helped only a cluster that never had one.

**Test.** `RepairTest.aMatcherThatReturnsGetsItsShareOfTheLanesAgain`, which failed first.

**Cost.** A move for each lane that was displaced. It counts in `moves`.

## Moves for load piled them up again

A surge right after five others still gave one of four matchers 47%, and one nothing. The plan's events showed why: during the crowds `Balance` moved lanes beside others, and `LaneSpread` moved them back some seconds later. A surge in between met the pile.

**Fix.** `Balance` moves an unsplit lane only to a matcher with fewer lanes, unless the giver is drowning or short of memory. Other groups even out the work, and a lane with over a quarter of a share is split as before.
A stuck matcher no longer chips a smaller lane either: its parts would never be parted again.

**Test.** `RepairTest.movesForLoadBringNoLanesTogether`, which failed first. My first version heated some blocks at home, and passed on the old code, since those were split and moved in the lanes' stead. A slow matcher shows it.

**Cost.** None that showed. The settled balance by counted work, as median and worst, from `bench placement --strategies nearwatch --matchers 16 --subscriptions 500000 --post-rate 5000 --surge 100000 --surge-crowds 3 --surge-at 40 --seconds 150 --warm-up 30`:

| seed | before | after |
|--:|--:|--:|
| 1 | 1.13, 1.76 | 1.13, 1.76 |
| 2 | 1.12, 1.15 | 1.13, 1.14 |
| 3 | 1.30, 1.69 | 1.22, 1.49 |

It was not run at full size.

## They stayed piled while the planner was busy or paused

**Cause.** A repair must put a lost matcher's lane beside another. `LaneSpread` came last in a round, and only in one with no other step, so any tuning put it off, and a pause stopped it.

**Fix.** It now follows the repair, before the tuning and during a pause too. We had held that this would break what a pause promises. But a pause stops no repair, and these moves undo only what a repair did, as the parting of copies does.

**Test.** `RepairTest.theLanesAreEvenWhileThePlannerIsPaused`, which failed first.

**Left.** While a matcher is away there are more lanes' copies than matchers, so one matcher has two. The log could instead deal less to lanes that share a matcher,
but that is a new version of the feed's rules for the sake of a delay, and I did not build it.
