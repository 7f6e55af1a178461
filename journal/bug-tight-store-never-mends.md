# A store node with less free disk than a shard never repaired a flipped bit

**Found by** a tester of the store. With 55 MiB free and shards of 64 MiB, one flipped bit stayed for as long as the script ran. The log stopped trimming, and the cluster was healthy in 245 of 257 looks.

**Cause.** While another node had a sound copy, the only repair was to fetch all of it beside the old files. A node keeps free only its reserve and one segment. The mend, which rewrites single segments, ran only if nobody offered a copy.

**Fix.** A damaged copy whose fetch would not fit is mended, once there is room for its largest segment. If its damaged segments do not all fit, a mend replaces those that do, and the next has their room.
From the refused fetch until the repair, `problems` names the copy.

| option | verdict |
|---|---|
| Delete the old files, and then fetch | For a while there is one copy less, and the old files may have the only sound block if the others are damaged too |
| Always mend first | It sends less, but takes the node's one merge, and a fetch also repairs what a mend cannot. The usual path stays as it is |
| Mend after any failure of the disk | Tried: a disk that fails all reads then wrote new segments 31 times in a minute, which `RecoveryTest` caught |
| **Mend when the fetch does not fit** | Chosen |

**Cost.** Each try reads the whole shard once. A segment that does not open cannot be put off, since no copy can begin with it. So several of those still need room together.

**A wrong guess.** The first test restarted the node, which then fetched the shard after all: in its first half second a node has not measured its disk, and lets a fetch use the reserve.

**Tests.** `MendingTest.aCopyIsMendedIfTheDiskHasNoRoomToFetchIt` and `aCopyThatTheDiskHasNoRoomToMendIsAProblemUntilItHas`.
