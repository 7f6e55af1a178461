# After a restart on full disks, `problems` advised giving up sound groups

**Found by** a model testing [the shedding of bodies](bug-long-posts-fill-disk.md), which had caused it. No release had it.

**How it showed.** For some seconds both holders called groups damaged, though every result was exact, and `give-up` took one. That ended 58 sound subscriptions.

**Cause.** A full disk deletes bodies that its old checkpoint names and its engine has dropped. Only memory knew that they were not needed. After a restart they were missing, nobody had them, and a copy was
judged by its checkpoint's list.

**Fix.** A group is damaged only if its running engine names such a body. One suspect is looked at each second, since a look goes through all its results.

**Rejected.** To narrow each checkpoint's list at the start would have let compaction delete bodies on disks that are not full.

**Test.** `DamageTest.aBodyThatOnlyAnOldCheckpointNamesIsNoReasonToGiveUpItsGroup`.

**Cost.** Real damage is reported up to a second later for each suspect group.
