# A fast clock gives a post too long a lifetime (partly open)

**Found by** a tester of edits.

**How it showed.** Of three hosts, one was down and one a day fast. A post with a lifetime of 20 s got a day, and kept it after all was mended, even when it was put again. Nor did an equal put give a lifetime to a post from before the setting.

**Cause.** With two clocks nobody can tell which is wrong, so a lifetime counts from the faster, lest it end early. `Editor.edit` renewed only to a later time.

A tester of the operator's tools showed the same with no fault: listings that were sent again never took a lifetime that had been set since.

**Fix.** An equal put sets the time in either direction. The store already took a post's last renewal, and the log already refused one that was read before another. A put that was overtaken must not shorten what the other was promised, so a time moves back only by more than the put has waited, plus the clocks' tolerance.

**Tests.** `WrongClocksTest.anEqualPutMendsALifetimeThatFastClocksGave` and `EditorTest.anEqualPutTakesALifetimeThatIsNewOrLower`.

**Tried, and taken out.** A node remembered the last time on which most hosts agreed, and ignored clocks ahead of it while half of the hosts kept it. On real processes that gave the right lifetime with one host down and one an hour fast.
But the memory has to follow the hosts, since a steady clock drifts too. A tester let one clock fall behind slowly. It dragged the memory along, the right clock was ignored, and lifetimes of 40 s ended after 11. An early end is worse than a late one.

**Left.** A lifetime still counts from the second fastest clock (`soDoesOneThatIsPostedMeanwhile`, expected to fail).

## No default is right for two fast clocks

Take three hosts, and let two show an hour more than the third. Either those two are fast, or the third is slow. Every clock, message and disk is the same in both cases, since nothing in the cluster shows the true time.
The second case is one wrong clock, which must change nothing, so the post is stored with an end by the two. In the first case that very end is an hour late. To refuse or to wait would stop all posts for one slow clock.

Only where the doubt shows could a gateway refuse: with one of two hosts, or with two of five or more. That was weighed, and not built. Two hosts of fifty that drift by 2 s would stop every post, to spare a month's lifetime those 2 s.
A lifetime that is counted by the log's steady clock needs no time of day, but [leaves out every outage](bug-older-load-wins-by-fast-clock.md), so it is late too, and without any wrong clock.

**A lead that was no bug.** During a change of `post_lifetime_seconds`, an equal put at a gateway that has not been restarted gives the old lifetime, even if that is the shorter. So does any other put there, and its answer names the time.
