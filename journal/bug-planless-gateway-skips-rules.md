# A gateway with no plan guessed the rules

**Found by** a tester of the core, whose history checker failed after a forced recovery, and by a tester of upgrades, who wrote while a new cluster started.

**How it showed.** Just after a forced recovery, expired posts alerted as `new`, a reused id had two live posts, and a keyless repeat undid a withdrawal. And a new cluster's first posts had the words of format level 1 for good: `iphone 6` found 20 of 20 "iPhone 6s".

**Cause.** The empty plan has no store and level 1. A gateway has it before the first plan, and again from a leap until it reaches the survivor. Posts were let through without a plan, and every test of the level in the editor then chose the oldest rule. That includes
the remove of a replaced post, which lost its attributes, so that `drop` and `entered` were misjudged too.

| option | verdict |
|---|---|
| Let the first plan order a rewording | It mends the words alone |
| Go on by the last plan through a leap | The leap may have lost a finalize, and an equal put must know of the leap to renew its post |
| Check for a plan at each place that reads it | Six places, and a seventh would be forgotten |
| **Refuse at the door, and give writes under way the last real plan** | Kept |

**Fix.** No write is parsed before the first plan, and none is taken while the plan is dropped. The editor and the expiries never see the empty plan. If the level has changed meanwhile, [the log turns the write away](bug-slow-batch-keeps-old-words.md).

The posts that 0.6.0 stored so are mended by the finalize to level 4, since a store node compares each live post's words with today's, whatever level it was stored at.

**Cost.** Posts get 503 until the first plan, as other writes did, and for about a second after a forced recovery.

**Tests.** `WriteLevelsTest.noWriteIsTakenBeforeTheFirstPlan` and `ForcedLogTest.aGatewayThatHasDroppedItsPlanTakesNoPostUntilItHasTheNext`. Both failed without the fix.

**A slip.** The new refusal at first hid the one that names the clock, which `WrongClocksTest` expects of a gateway that has just started. That one comes first again.
