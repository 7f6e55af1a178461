# A post that came expired made a match come again as `moved_up`

**Found by** a tester of [the fix for repeated causes](bug-repeat-is-moved-up.md), once in 82,063 such causes, and then in three of three searches.

**Cause.** The store's past has a post that came expired as live until its remove in the same tick. `Retrospect.hasStayed` counts that as pushing the match out, though no matcher was sent it.

**Fix.** The store leaves posts with that mark out of the removed ones that it names.

**Test.** `ContentsTest.aPostThatCameExpiredHasNoPartInThePast`, which failed before. The tester's case holds on real processes.

**Cost.** None.
