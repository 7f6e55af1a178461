# A passing read error at a matcher's start deleted a sound file of bodies

**Found by** a model testing the core on real processes.

**How it showed.** Both holders started while their reads failed, and the checkpoints became readable a second before a file of bodies. Each deleted the file as "replaced", and 20 of 20 subscriptions got 503 for good.

**Cause.** The file went once no body was known to be missing and no checkpoint was unknown. But a checkpoint that is identified late has not been through the start's census, so nobody had missed its bodies.

**Fix.** The file goes only after a census of all present checkpoints finds every body in another file. Noting the bodies when a checkpoint is identified would have mended this order of events, and left the deletion resting on a list
that other code also prunes.

**Test.** `StorageTest.anUnreadFileStaysForACheckpointThatIsReadBeforeIt`. The finder's run now keeps all 20.

**Cost.** One census, off the loop, for each such file.
