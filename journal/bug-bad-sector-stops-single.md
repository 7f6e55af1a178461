# One unreadable sector stopped a single server, though it held nothing that was needed

**Found by** a tester of the single server.

**How it showed.** One sector of `entries-*` gave EIO. Every start exited with "Input/output error", which named no file, and
`recover` did not help. With zeros in that sector the server started with everything.

**Cause.** `EntryFiles` read each file in one call. Disk failures had no common meaning: the same exception was damage to the
feed's files, and fatal here. In the store, a mapping that the system refused also counted as damage.

**Fix.** `DiskFile` now has the two meanings.

- *Damaged bytes.* `readOrZeros` gives zeros for each sector that cannot be read, so the checksums judge it like a flipped bit.
  The entries and the search for sound frames share it. It halves a failed read along sector borders. The search's own version
  had halved anywhere, and so could lose a sound frame beside the sector.
- *No resource.* `readChecked` goes on with plain reads if a mapping is refused. A single server always reads so, since a disk
  that hangs under a mapped read stops every thread, and there those are all the roles'.

An error that passes must not cost sound entries. So a recovery renames the files that it gives up, and gives up none if it can read them all.

**The log's other tests of flipped bits** were then run once with unreadable bytes instead. That found one more fault: a hole that could
not be read could not be copied either, so no new node could join while all the others had it. Its unreadable sectors are now sent as zeros
(`RotTest.anEmptyNodeIsFilledThoughNoSourceCanReadOneSector`).

**Cost.** A system call for each block that a single server's store reads.

**Tests.** `SoleConsensusTest.damageThatACheckpointCoversIsHarmless` and `damageToAnEntryThatCountsStopsTheStartWhicheverByteItHits`, which
now take each kind of `Damage`, and `MappedReadTest.aRefusedMappingIsNoDamageAndIsNotAskedForAgain`.
