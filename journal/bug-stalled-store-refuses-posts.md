# A stalled or cold store refused all posts

**Found by** a model reading the code. [Fair shares](fair-shares.md) had left it.

**How it showed.** Gateways gave every post 429 from 2 s after a shard's copies had stopped, for as long as their nodes still reported. With those nodes dead, posts go on.
A cold copy that was 2 s late did the same to a modest writer, which a restart in turn must not.

**Cause.** `StoreLag` took any lag of 2 s for overload.

**Fix.** It refuses only while a copy of the shard moves, and the best is over 2,500 positions behind. A lag of fewer is left to fair shares, which hold only the writer who causes it.

**Tests.** `StoreLagTest.aStoreThatStandsStillRefusesNoPost` and `aCopyThatIsSecondsLateWithFewWritesRefusesNoPost`.

**On real processes**, with the writes of both store nodes hung for 30 s, 254 of 388 batches were refused. Now none of 332 is, with the store 44,800 positions behind. That is one run of each.

**Cost.** After a stall there is more to catch up on, and posts are still refused while that is done.
