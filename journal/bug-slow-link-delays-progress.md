# Behind a slow link, `progress` was far later than the link

**Found by** a tester of [the fix for late groups](bug-progress-late-while-healthy.md), who delayed the links from a group's matchers to the gateway by 1.2 s.

**Cause.** Late credit makes those matchers send at every 32nd tick. An earlier attempt had the stream keep round cuts, and changed nothing. A trace showed why: there were two faults, and each hid the other.

1. Just after each of its rare moves, the group counted as stopped within 60 ms, so the stream dropped its whole line of cuts and ran ahead. Having caught up, the copy shares the matcher's common front again, and with it the patience that suits a move in every frame.
2. The stream doubled its stride once for each miss, and learnt of a miss 1.2 s later. It took 5 s to reach 32.

**Fix.** A group that sets the pace gets the longest patience. And once it has held its changes back for longer than the time between cuts, the stream goes straight to the roundest ticks. The matcher, and so its protection of a busy gateway, is unchanged.

**Test.** `ServedTest.aGroupBehindASlowLinkDelaysProgressByLittleMoreThanItsLag`, which was a known bug. It was not run on real processes.

**Cost.** If a group that is already late then stops, the other results may wait for 1.3 s.

**Still open.** If the delay and 32 ticks come to over 2 s, the stream still loses step. That was so in the tester's run, where writes were few. The matcher would have to bound its stride by time, and tell the gateway which it uses.
`soItDoesIfTicksAreFew` shows it.
