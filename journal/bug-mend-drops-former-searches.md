# A mend dropped the sound former searches of its segment

**Found by** a tester of [the fix for late readers](bug-late-reader-later-search.md), on a single server.

**How it showed.** A search had just ended, and a bit flipped in a withdrawn post of the same segment. After the mend, a reader from before that end got 410, and lost the other searches' alerts too.

**Cause.** A patch gathered only live docs. The copy then lacked a listed version, and rightly raised its horizon. I had known this, and had thought only of clusters, where another copy serves.

**Fix.** The patch also carries the listed docs that it can read, as removed ones.

**Later: one in the bad block itself.** It was given up at once, though a live record would have been rescued. The patch now turns a single flipped bit back, and asks the feed for the record, which has it if the search was made or changed within the retention.

**What cannot be mended.** If no disk has the record, nothing can tell which posts it matched. Two feeds that differ only in its words leave the same readable bytes, and owe different alerts. To go on would be a silent gap in one of them, so the reader gets 410, as it is promised.

**Tests.** `FormerSearchesTest.aMendOfTheOnlyCopyKeepsThoseThatItCanRead`, and the one after it.
