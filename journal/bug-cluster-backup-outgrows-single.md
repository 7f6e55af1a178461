# A small single server ran out of heap on a cluster's backup

**Found by** a tester of the single server.

**How it showed.** A cluster had taken 16 million writes, and held almost nothing. Its backup restored, but the server died of
its 320 MiB heap at each start.

**Cause.** A start loads the retry keys by the window in the checkpoint, 480 MB here. The server's own window came into force
only with its first entry.

| Option | Verdict |
|---|---|
| Pass over the old keys while loading | Not built. The state would depend on a setting at the start, so a replay could differ from the first run |
| **`restore --single` narrows the window in the checkpoint** | Chosen. It also leaves out the files of older keys |

**Cost.** A wider window that is first given to `up` starts with only 2 million keys. One that the backup's cluster had set is kept.

**Test.** `BackupTest.aNarrowerWindowLoadsOnlyTheKeysThatItHolds`.
