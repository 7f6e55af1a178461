# One log disk that was short for seconds cost all three their feed for alerts

**Found by** a tester of the log's disks.

**How it showed.** One node trimmed early, as documented, and its space came back. The two others were then restarted in turn, and
each missed more entries than Raft keeps. All three ended with the short feed, in a healthy cluster with no warning.

**Cause.** A node that copies another's state took that node's list of files, and deleted its own older ones. No feed could grow
backwards, so the node that had trimmed stayed short, and its warning ended with the shortage.

| Option | Verdict |
|---|---|
| Copy from the node with the longest feed | Not built. That may be down or in dispute, and the short node stays short |
| **Keep own ticks that lead up to the copied ones** (`OlderTicks`) | Chosen. The running checksum at the joint proves that they are of the same feed |
| **Fetch older ticks back** (`Backfill`) | Chosen too, since a new disk has none to keep. It is a problem until that is done, so that no procedure goes on to the next node |

The warning now stays until the feed is as long again as it was.

## A day of feed no longer keeps a node out

[That was left](a-day-of-feed.md) for want of a feed that grows backwards.

- A node that copies a state fetches only `retention_bytes` and what the holders need. If it has yet to hear the
  holders it begins on everything, so a fetch now asks again after each 64 MiB, and not only at its end.
- A node that has met damage takes its other old files on trust, as a start does. In the simulation, mending one file of 190 read
  1.85 MB, which was every file twice, and now under 0.73 MB, most of it first ticks and checkpoints. In a single server all writes waited for that.

**Cost.** A fetch now shares the disk with a node that is at work. Damage in a second old file is found by its reader or the
scrub, and not at once. Ticks from before a hole that every node has are not fetched back.

**Tests.** In `OwedFeedTest`: `aNodeThatCopiesAShortFeedKeepsItsOwnOlderTicks`, `aNodeWhoseDiskWasShortFetchesItsOldFeedBackAndWarnsUntilThen`,
`aNewNodeTakesPartBeforeItHasTheOldFeedAndGetsThatThroughACrash` and `damageToOneFileHasNoOtherOldOneRead`.
