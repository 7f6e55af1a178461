# One watch of large sleepers ended both matchers

**Found by** a tester of small heaps. 360 searches of 62 KB slept, and one watch named them all. Matchers of 128 MiB ended with `OutOfMemoryError`.

**Cause.** Each want has a copy of its search, and each question is written again for each shard. Rounds were bounded by wants, terms and answers, and not by those bytes.

**Fix.** Each of the four lanes of refills has a 32nd of the heap. A search counts from when it is taken until its record has been applied, and a question twice for each shard while its call is open.
The lanes do not share, so that sleepers cannot hold up results that are awake. A first try with a 128th had two such searches under way at a time, and gave 294 of the 360 results in a minute on crowded cores.

**Cost.** Large searches wake about eight at a time in 128 MiB.

**Test.** `RoomToWakeTest.aMatcherAsksAboutNoMoreSearchesAtOnceThanItsHeapAllows`.
