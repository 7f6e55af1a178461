# A log node that was not ready trimmed the feed that a lost group needed

**Found by** a model reading the code, and then shown in simulation.

**How it showed.** A log node was down while the others trimmed, and then a group was lost. The node came back with the feed from which an older checkpoint of that group could go on, and deleted it. A node that had caught up and kept it
deleted it as soon as the log paused for a second, as in an election.

**Cause.** A node that is not ready has an old plan, so it went by what the others had trimmed. But they had trimmed that before the group was lost. The same goes for what a node with a tight disk has trimmed and one with room has not.

**Fix.** The others' position counts only on a disk that is tight, which is what it was for, and not while a ready node reports a lost group.

**What would not do.** To go by the node's own count of lost groups: in an old plan, every group that has been split since looks lost. Or to believe a node that is not ready: while the log is down no copy comes to life, so two full
nodes would never get the room that the log needs to start.

**Test.** `KeepingTest.butNotWhileAGroupIsLost`, with a tight disk and with room.

**What is left.** A node with a tight disk still follows the others while the log is down, and a node that must fetch the feed takes it from where its source begins. Neither deletes anything that the running log had when the group was lost, unless the others were tight too.

**Cost.** A log node that its own feed has filled stays out until the lost group is back or given up, or is given room.
