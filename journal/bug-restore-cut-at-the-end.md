# A restore that was cut short at its end could not be run again

**Found by** a model reading the code.

**How it showed.** Some folders were finished and some were not. A second run refused the finished ones as not empty, so the operator had to delete folders by hand.

**Cause.** Each folder is finished by its own rename, and no step finishes all.

**Fix.** While any folder is unfinished, a run keeps those that hold exactly the backup's files, byte for byte. It still refuses any other folder that is not empty.

**Test.** `StoredClusterIT.itsBackupIsRestoredWholeAndGoesOn`.

**Tried and found sound.** A backup with no `backup.json`, with that file cut short, and with any other file cut short or missing. `restore` refuses each, and leaves no finished folder.

**Cost.** None.
