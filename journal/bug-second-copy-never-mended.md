# A single server's second copies were not made for old files, and never read

**Found by** a tester of [the fix that brought them](bug-flipped-tick-stops-single.md), as two bugs.

**How it showed.** After a restore, one flipped bit in a full file of retry keys still stopped the server. And a zeroed sector in a
second copy was neither mended nor named, so the same damage to the first stopped it too.

**Cause.** Only a file that had grown since the last checkpoint was copied. I had chosen that so that a start, which has heard no
holder yet, would not copy a day of feed. And nothing read a copy until the first had failed.

**Fix.** After each checkpoint up to 64 MiB of copies are read, in rounds that begin at a start and after each 600 checkpoints. One that
is missing or damaged is made anew under another name, if the first is sound and the disk has room. Ticks wait until the holders are heard.

**Cost.** About 60 MB more are read after a start, and every ten minutes under load.

**Test.** `SoleConsensusTest.aSecondCopyThatIsMissingOrDamagedIsMadeAnew`.
