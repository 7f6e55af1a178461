# The first router to return was given every set's table

**Found by** a tester of routing, with 14 routers of 128 MiB in seven sets.

**How it showed.** After all routers had stopped, the first to start ended with `OutOfMemoryError` within 10 s. Its table had reached 145 MiB, where its room was 64.

**Cause.** A matcher whose set is silent turns to the next, so all found the one router that ran. That asked for every summary, and limited only their number.

**Fix.** A matcher says whether a router is only its standby. A router weighs its table after each message of a summary. Past one and a half times its share it frees unused summaries at once,
and then turns away the matchers of other sets, the newest first. They get no beats, so they go on to another set. If that is not enough, as with matchers of 0.6.0, it gives up the summaries
that are on their way, and asks again for one, two, four and so on, each second. A problem names the heap.

To ask for no more summaries at the share would not do. All are asked for before the first arrives, a matcher is served only with all of its groups, and a set that can stand in for a lost one today would be refused.

**Cost.** Matchers that are turned away wait for their own set. The sweep that frees them holds the router's loop until it is done.

**On real processes**, with all 32 nodes on three crowded cores, no router ended and no table passed 94 MiB. But 30 s after the others were started only seven routers reported, each with 79 to 91 MiB, and a user got no result in the next 15 s.
So it is not shown that service returns as soon as it should. That needs a run with more cores.

**In the simulation** no such wait is left. Fourteen routers in seven sets, each with room for little more than its own table, start one after the other, so that each is crowded by other sets. Two seconds after the last, all matchers are current (`serviceIsBackAsSoonAsTheOtherSetsAre…`). Nothing had to be changed for that.

**Test.** `RouterSetsTest.theFirstRouterToReturnServesItsOwnSetAndTakesOfOthersOnlyWhatFits`.
