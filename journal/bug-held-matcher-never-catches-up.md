# A matcher with one outsized file did not catch up after its disk had been slow

**Found by** the simulation, in seed 2040 of 4,000. [full-disk](full-disk.md) had seen the first cause in a stress seed, and left it.

**How it showed.** A matcher's disk was slow for 53 s. Twenty seconds after it was well again, most copies were still a minute behind, while two or three had reached the end of the feed.

**Causes.** There were two.

1. A matcher kept six times its *largest* file of bodies free to work in. This one had a file of 213 KB where new ones had 32 KB, so with half of its disk free it had nothing spare. It stopped
   after every stored body, to checkpoint all copies and compact: five steps a second.
2. Copies that are behind are owed three ticks for each that the foremost takes. The debt was a local variable, and was forgotten if the foremost's step made the matcher stop. So the few steps
   went to the copies in front.

**Wrong guess.** That the second was all. With only that mended the seed still failed, since five steps a second do not gain much on the feed.

**Fix, of the second.** The debt outlasts a stop. `RoutesTest.aCopyThatIsBehindGainsThoughEachStepHoldsItsMatcher` failed without it. On a matcher that is being held, the foremost copies now wait their turn.

**Two tries at the first failed.** Compaction needs three times a file to rewrite it, so both kept three times the largest, and counted the other three files as smaller.

| the other three | seed 2040 | what it broke |
|---|---|---|
| of the usual size | passed | 3 of 3,000 seeds filled or overflowed a small disk |
| of at most twice that | not run again | those three passed, but another run of 2,000 had one overflow, which went away with the old rule |

The old rule had no overflow in 4,000 seeds. My guess is that its spare room also covers a burst: all of a step's bodies are taken before the matcher can stop, and a large file is the trace of such a step.
A full disk is worse than a slow catch-up, so the change was undone.

**Fix, of the first.** A step makes no large file, since new bodies are cut into files one by one. A fetch does, which ends a file only between chunks, and so does a disk that has shrunk. The rule of six stays. A matcher that is short of space now cuts
any file of over three times the usual size into usual ones, and is then like one that never had it. `BodyStoreTest.oneOutsizedFileIsCutUpOnceSpaceIsShort` shows it, and `FullDiskTest.anOutsizedFileIsCutUp…` that a matcher starts that round by itself.

**Cost.** One more rewrite of such a file, for which three times its size must be free.
