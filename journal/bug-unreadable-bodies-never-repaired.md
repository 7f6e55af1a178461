# A file of bodies that could not be read was never repaired

**Found by** a model testing matching and routing.

**How it showed.** The check of files met the error and only put compaction off. The other holder later lost its disk, and the group with it.

**Cause.** Compaction took a failed read for a full disk. It also did not run while nobody wrote, and a rewrite dropped damaged bodies before they were replaced.

**Fix.** The needed bodies of such a file are noted as [missing](missing-bodies.md), the file stays until they are stored again, and the round goes on. Rounds run on an idle matcher too. A file that is cut short keeps the bodies before the cut. A new file that cannot be read back is deleted, where each retry used to leave one behind.

**Test.** `DamageTest.aFileThatCannotBeReadIsMendedThoughNobodyReadsOrWrites`.

**Cost.** An idle matcher takes a census and reads one file in 64 each period. Not measured.
