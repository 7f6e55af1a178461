# After a stall, a flood went in whole

**Found by** `FloodIT`, which failed now and then, and was traced on two crowded cores.

**How it showed.** Another token's reads got 503. The flood's debt had jumped from 2.3 s to 25 s, against a budget of 1.2 s.

**Cause.** A request that has waited 4 s goes in whole if the nodes are idle, since a refusal would help nobody. But bills are a second old, and after an election they show idle nodes. They say nothing of work that is owed and not begun.
So each of the flood's 24 connections got its whole batch in.

**Fix.** With several writers, idle nodes let a writer owe only half of the lag, which is what the budget gives a steady caller in a stall, and only its gateway's part of that. A lone writer is held by [the longest queue](bug-lag-grows-with-gateways.md).

**Test.** `FairShareTest.aFloodThatHasWaitedOutAStallIsNotLetInWhole`. After a stall of 3.9 s the other caller waited 7.6 s, and now under 4.9.

**Cost.** Beside another writer, a very large batch that meets a stall of seconds can now get 429 for its last lines.
