# `drain` said "safe to stop" while the matcher had the only copy of its posts

**Found by** a model testing the core, with reads that hung on a group's only source.

**How it showed.** The drain finished, and once the matcher was stopped, all its subscriptions got 503.

**Cause.** A fetch goes on without the bodies that its source cannot read, so the planner saw a durable copy and dropped the old one from the plan. The old holder kept its copy, since no new one was whole. But the
drain looked only at the plan.

**Fix.** A drain also waits until the matcher reports no copy. Calling a copy durable only when it is whole would have stopped all splits and repairs of a group with one post that no node has.

**Test.** `DrainingTest.aMatcherMustHaveHandedOverWhatThePlanHasTakenFromIt`, with `DamageTest.aCopyIsNotHandedOverToOneThatLacksItsBodies` for the matcher's part.

**Cost.** A drain takes up to a second longer. It does not finish while one of the matcher's groups lacks a post on all its new holders, and says so.
