# A log disk that came back whole answered as empty

**Found by** a model testing the operator's procedures.

**How it showed.** One log disk was away, a second was an old image, and the third node was behind. The two waited, as they should. When the first disk came back, they went on without its writes.

**Cause.** A disk counted as damaged if a read had failed and it took writes now. The read had failed while the disk was away, and the probe passed up to a second before the next read. The same held
for a moment when a disk went away, while the last probe still stood.

**Fix.** It is damage only if a read fails, two probes pass, and a read that began after them fails too. A failed probe starts that over. One probe is not enough, since it may have been under way.

**Test.** `AbsenceTest.norOneThatHasJustGoneOrJustComeBack`.

**Cost.** A disk with a bad sector is excused, or given up, two to three seconds later.
