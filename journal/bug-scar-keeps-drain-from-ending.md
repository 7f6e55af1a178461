# Beside a record that no store node could read, a drain never ended

**Found by** a tester of the store, in 11 of 11 drains. The new node had the shard and was live, but the old one kept its spare copy.

**Cause.** A spare is deleted only on the word of a sound holder, and a scarred one is never sound.

**Fix.** A scarred holder answers an offer with the positions that it lacks. The spare goes only if its own files prove that it lacks them too, which is the check that a [stale holder](bug-stale-holder-refuses-scar.md) makes before it takes a scarred copy.

That passed in the simulation, but on real processes the drain still did not end. It also wanted another store node with no trouble, and a scar is one. A store node that is up and has nothing left now needs none to stand in for it.

**The fix lost a post at first.** A tester of it let a second block go bad on the holders while the spare was away. They noticed, but still answered by their last mend, and the spare, which alone had that block, was deleted. I had seen that gap and taken it for the one that sound holders have too. It is not: a sound holder stops vouching as soon as any read fails. Now a holder vouches only if its scars explain every read that has failed since the mend that found them began. (`aSpareIsNotDeletedOnTheWordOfAnOldMend`, which failed before.)

The same tester found that a spare with sound tables went although the holders' tables were bad, so 57 readable posts stayed at 503. A holder whose bad blocks reach its index now vouches for nothing, and such a drain waits. (`aSpareIsKeptIfTheHoldersLackTablesThatItHas`, which failed before.)

**Not chosen.** Letting the holder say yes once its last mend had asked that node in vain. The node may have been started on an older folder since, which is just what the manual advises, or its disk may have refused reads for a while.

**Tests.** `LastingDamageTest.aSpareThatLacksTheSameRecordsIsDeleted`, which failed before, and `aSpareThatCannotBeReadForAWhileIsKept`. The tester's case holds on real processes.

**Cost.** `SAFE` has a further field, which is sent only from level 2.
