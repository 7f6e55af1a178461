# A restart of the log trimmed feed that readers of alerts were owed

**Found by** a tester of alerts.

**How it showed.** The log nodes were restarted in turn after a quiet spell. A reader that had been away for 30 s of a retention of
100 s got 410, in a healthy cluster.

**Cause.** A start reads only the first tick of each old file, and took the whole file to be as old as that. That holds for
erasure, since a file begins at each of its steps. But such a step is six hours by default, and the alerts' is 45 minutes.

| Option | Verdict |
|---|---|
| Begin a file at each step of the alerts too | Not built. It does nothing for files that exist, or after the setting has changed |
| Read each file's last tick | Not built. Frames can be found only from the front |
| **Date an unread file by the next file's first tick** | Chosen. If that date runs back, the file counts as a whole step of erasure long |

**Cost.** After a restart, a file that an outage followed is kept for a retention from the outage's end. Erasure still takes it in time.

**Test.** `OwedFeedTest.aRestartKeepsAFileThatBeganLongBeforeItsLastTicks`.
