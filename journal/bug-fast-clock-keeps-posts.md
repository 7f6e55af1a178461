# A fast clock gives a post too long a lifetime (partly open)

**Found by** a tester of edits.

**How it showed.** Of three hosts, one was down and one a day fast. A post with a lifetime of 20 s got a day, and kept it after all was mended, even when it was put again. Nor did an equal put give a lifetime to a post from before the setting.

**Cause.** With two clocks nobody can tell which is wrong, so a lifetime counts from the faster, lest it end early. `Editor.edit` renewed only to a later time.

A tester of the operator's tools showed the same with no fault: listings that were sent again never took a lifetime that had been set since.

**Fix.** An equal put sets the time in either direction. The store already took a post's last renewal, and the log already refused one that was read before another. A put that was overtaken must not shorten what the other was promised, so a time moves back only by more than the put has waited, plus the clocks' tolerance.

And a node remembers the last time on which most of all hosts agreed, with at most one dissenter on each side. While half of the hosts that it hears keep that time, it ignores those that are ahead. We had believed that two clocks cannot be judged, and forgot that the node has a steady one too.

**Tests.** `WrongClocksTest.anEqualPutMendsALifetimeThatFastClocksGave`, `aPostLivesItsTimeThoughAlmostHalfOfTheHostsAreAhead`, which again writes its post after the jump, and `EditorTest.anEqualPutTakesALifetimeThatIsNewOrLower`.

**Cost.** If most hosts agree on a slow time, lifetimes stay short until over half of those that are up are set right. Before, two sufficed.

**Left.** A gateway that starts during a dispute hears what it would hear if the others were slow. It takes the later time, since an early end cannot be undone (`aGatewayThatStartsWhileClocksAreAheadGivesNoLongerLifetime`, expected to fail). So does one that sees most hosts jump ahead, which looks like slow clocks being set.
