# A matcher's fetches for readers were bounded by count, and not by bytes

**Found by** the fixer of [wordy bodies](bug-wordy-bodies.md), by reading.

**Cause.** A matcher allowed 32 fetches or more, and one besides for each thread of each gateway. A fetch has up to 20 posts, and a post may keep 64 KiB of words beside its 16 KiB. With 40 links that came to 93 MB on any heap.
A result that changed during each fetch also kept the posts of all its earlier ones. And eight pages of changes could each borrow 64 posts and a result more.

**It was not shown on real processes.** 16 streams of 96 results, each with 20 posts of 16 KB in several spellings, did not end a matcher of 128 MiB in one try.

**Fix.** No length is known before a post has come, so each counts as the longest. Watches and reads may hold an eighth of the heap. Half of that is kept for links with no fetch, which take turns.
A fetch carries over only what its result still has. A page of changes borrows in proportion to the heap.

Counting true lengths would need them in the engine, or fetches that end part way, through the disk, the mender and the store alike.

**Test.** `RoomTest.theFetchesOfManyLinksFitInASmallHeapHoweverLongThePosts`, which failed first. The other two parts have no test of their own.

**Cost.** With 128 MiB, a link fetches 5 full results at once in place of 32, and a page 12 posts in place of 64. From 1 GiB on, neither changes. Not timed.
