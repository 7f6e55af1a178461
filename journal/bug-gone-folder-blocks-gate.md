# A log node whose folder was gone kept the others from starting

Found by a model reading [the handling of bad disks](log-bad-disk.md), and then shown on Ratis.

**How it showed.** The other two went on. When one of them restarted, it waited at the gate for an answer, and writes stopped.

**Cause.** A node answered only with what it had just read from its disk.

**Fix.** Once its server has stopped, and both others have answered with a log, it answers as an empty disk does. It is then the one forgetful disk that the gate allows for. It [erases nothing](bug-passing-eio-erases-log-disk.md) for that. This
covers a read that hangs as well.

To answer with the others' best log as its own was thought through and dropped. A second unreadable node would have taken that for a real copy.

**Test.** `BadDiskTest.aNodeWhoseFolderIsGoneKeepsNoOtherFromStarting`. No test hangs a read.

**Cost.** None. If a second disk is rolled back while the first is gone, that is two forgetful disks, as it would be with the first one emptied.
