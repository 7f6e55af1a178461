# A matcher with one outsized file did not catch up after its disk had been slow

**Found by** the simulation, in seed 2040 of 4,000. [full-disk](full-disk.md) had seen the first cause in a stress seed, and left it.

**How it showed.** A matcher's disk was slow for 53 s. Twenty seconds after it was well again, most copies were still a minute behind, while two or three had reached the end of the feed.

**Causes.** There were two.

1. A matcher kept six times its *largest* file of bodies free to work in. This one had a file of 213 KB where new ones had 32 KB, so with half of its disk free it had nothing spare. It stopped
   after every stored body, to checkpoint all copies and compact: five steps a second.
2. Copies that are behind are owed three ticks for each that the foremost takes. The debt was a local variable, and was forgotten if the foremost's step made the matcher stop. So the few steps
   went to the copies in front.

**Wrong guess.** That the second was all. With only that mended the seed still failed, since five steps a second do not gain much on the feed.

**Fix.** The space to work in is three times the largest file, which is what compaction needs to rewrite it, and three more of at most twice the usual size. The debt outlasts a stop.

The first form counted those three at exactly the usual size. Seed 1851 then overflowed a disk: ordinary files run over that size by their last body, and the old rule had left room for it.

**Tests.** `BodyStoreTest.oneOutsizedFileNeedsOnlyTheSpaceToBeRewrittenIn` and `RoutesTest.aCopyThatIsBehindGainsThoughEachStepHoldsItsMatcher`. Both failed without their fixes.

**Cost.** On a matcher that is being held, the foremost copies now wait their turn, as they do on a busy one. Nothing changes for a matcher that is not held and whose files are of the usual size.
