# A retry of stored long posts waited for a feed that rested

**Found by** a model testing the [pacing of long batches](bug-costly-posts-delay-all.md), which caused it. A second sending of 60 posts of 15.5 KB got no answer for 16 s. The clients leave after 10 s.

**Cause.** A piece counts as unmatched until a matcher moves. Duplicates take no position, so on a resting feed nothing moved, and each piece waited until that was taken for a standstill.

**Fix.** A piece that is all duplicates is not counted.

**Test.** `LongPostsTest.aRetryOfStoredPostsDoesNotWaitForAFeedThatRests`, which failed first.

**Cost.** None.

**Left.** The limit of 5 s holds for each run of a batch whose spellings swell, and not for the whole. The same tester timed 1,000 such posts at 23.8 s, against 9.0 s before the pacing, on a busy machine.
