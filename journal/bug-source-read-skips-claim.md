# A read of a source gave a position past a claim that its epoch lacked

**Found by** a tester of fencing, who read a source while claiming it.

**How it showed.** About one read in nine gave a pair such as epoch 3 and position 4, though the source was claimed at 4. A writer that went on from that position would have passed its successor.

**Cause.** The epoch was the log's verdict, and the position the feed's end after that whole entry.

**Fix.** The gateway first takes a barrier, and gives the later of that and the epoch. Adding the position to the verdict would save a trip, but claims are rare, and this changes no format.

**Test.** `ClaimSenderTest` failed before.

**Cost.** A claim, or a read of a source, takes two trips to the log.
