# Two logs go on

**Found by** a model reading the code.

**How it shows.** `--without` names two nodes that still run out of reach, and they go on taking writes. Or all of a cluster's folders are copied and started.

**Why the first cannot be fixed.** The survivor sees the same silence whether the two are gone or cut off, and must go on in the first case. The two see the same silence whether the third has crashed or gone on alone,
and must take writes in the first case. Only the operator knows.

**What holds all the same.** The forced log's positions are past all that the two can reach. A writer takes no answer that goes back, and the two take no writes once a node reports from the other side. When the
sides meet, the two stop and [keep their writes](log-recover-command.md). Their positions lie in the gap, so their ids read as lost and streams begin again. `LeftBehindTest` shows the writes and the meeting on real Raft.

**The second** is the same in every byte as a restart, like [two old disks](bug-two-old-logs.md), where the one possible fix was tried. Both copies are sound by themselves, and only a client that uses both is misled.
