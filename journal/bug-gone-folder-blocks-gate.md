# A log node whose folder was gone kept the others from starting

Found by a model reading [the handling of bad disks](log-bad-disk.md), and then shown on Ratis.

**How it showed.** The other two went on. When one of them restarted, it waited at the gate for an answer, and writes stopped.

**Cause.** A node answered only with what it had just read from its disk.

**Fix.** Once its server has stopped, and it has heard the other two go on with all that it had, it answers as an empty disk does. A first version asked less, and [lost writes](bug-slow-disk-answers-as-empty.md). It [erases nothing](bug-passing-eio-erases-log-disk.md) for that. This
covers a read that hangs as well.

To answer with the others' best log as its own was thought through and dropped. A second unreadable node would have taken that for a real copy.

**Test.** `BadDiskTest.aNodeWhoseFolderIsGoneKeepsNoOtherFromStarting`. No test hangs a read.

**Cost.** A restart before the bad node has heard the other two go on still stops writes.
