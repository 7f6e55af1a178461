# A post that came expired makes a match come again as `moved_up` (open)

**Found by** a tester of [the fix for repeated causes](bug-repeat-is-moved-up.md), once in 82,063 such causes, and then in three of three searches.

**Cause, by reading.** The store's past has a post that came expired as live until its remove in the same tick. `Retrospect.hasStayed` counts that as pushing the match out, though no matcher was sent it.

**Not tried.** Leave posts with that mark out of the past. There is no test yet.
