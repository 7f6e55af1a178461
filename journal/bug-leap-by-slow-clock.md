# A leap by a clock that was set back landed below an earlier one

**Found by** a model reading the code.

**How it showed.** In a simulation: after a second forced recovery from an old disk, the log ended before what running nodes had seen. It rightly took no writes, and advised another forced recovery, which landed as low.

**Cause.** The clock was all that a leap went by.

**Fix.** A forced recovery waits 3 s at the gate, and hears the other nodes' reports meanwhile. Its entry names the highest position in them, and if the clock's target is not past that, the leap goes a minute of the clock
beyond it. Adding a stride, as for a feed that is ahead, would have put every later leap from another disk below this one for 99 days.

**Test.** `ReturningWitnessTest.aLeapByAClockThatIsSetBackLandsPastWhatRunningNodesHaveSeen`.

**What cannot be fixed.** Take a disk and a clock, with no node running that saw more. In one history this is the first leap. In another, an earlier leap from that disk went past wherever this one would land, as
it does if its clock was far enough ahead. The node sees the same in both, so no target is right for both. A restore is always in this case, since the old cluster's nodes are strangers to it. `LeapClockTest` shows it.
When a node of the higher history returns, the log takes no writes, and the next forced recovery passes it.

**Cost.** Version 7 of the feed's rules.

**A last look.** Three more ways were worked through, and none was built.

| Option | Why it lost |
|---|---|
| Refuse a clock that is before the disk's newest file | The earlier leap came after this disk's last write, so a clock between the two passes. And one file with a wrong date would block the last resort for a log that is down |
| Leap to a random place | Positions would hardly ever be given twice, but would go back half the time, also with a right clock |
| Record each leap on the other nodes' disks | The case is that none of them runs. One that runs already reports its position |

**Narrowed since.** An entry's time is now [that of most hosts](time-by-most-hosts.md), if the leader has heard another. So one slow clock lowers a leap only while no other host reports, or if the hosts are tied. The argument above stands for that case,
and for clocks that are all set back. A floor that the operator gives was not built: one who knows the last position can as well set the clock.
