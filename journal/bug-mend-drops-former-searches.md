# A mend dropped the sound former searches of its segment

**Found by** a tester of [the fix for late readers](bug-late-reader-later-search.md), on a single server.

**How it showed.** A search had just ended, and a bit flipped in a withdrawn post of the same segment. After the mend, a reader from before that end got 410, and lost the other searches' alerts too.

**Cause.** A patch gathered only live docs. The copy then lacked a listed version, and rightly raised its horizon. I had known this, and had thought only of clusters, where another copy serves.

**Fix.** The patch also carries the listed docs that it can read, as removed ones.

**What is left.** A former search in the bad block itself is not borrowed or corrected, so readers from before its end still get 410 if no other copy has it.

**Test.** `FormerSearchesTest.aMendOfTheOnlyCopyKeepsThoseThatItCanRead`.
