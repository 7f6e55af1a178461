# A restored matcher folder was adopted by any cluster

**Found by** a model testing suspected losses.

**How it showed.** Users read another cluster's keywords and posts under their own ids, while `healthy` was true.

**Cause.** `restore` wrote neither of a matcher's two marks, and a folder without them is trusted.

**Fix.** `restore` makes both from the log's state in the backup, so earlier backups get them too. The mark then takes the name of the restore that
the folder first joins. A folder whose restore was cut short is refused as well, and no folder is finished before all are filled.

**Test.** `ClusterMarkTest`, `StoredClusterIT.itsBackupIsRestoredWholeAndGoesOn` and `RestoreCommandTest`.

**Cost.** `nearwatch-cluster` 2; version 1 is read.
