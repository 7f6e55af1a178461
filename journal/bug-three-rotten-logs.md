# One flipped bit on each log node destroyed the log

Found by a model testing suspected losses.

**How it showed.** With one bit flipped in a different post on each log node, a start of all gave no leader, ever. 24 MB of feed on each disk became 4, 8 and 12 MB.

**Cause.** A node cut a file at its first bad frame before it had a replacement, and a node with no open ledger served nothing.

**Fix.** Opening a ledger changes no file until all have passed. `Patchwork` writes a damaged file anew from the sound frames of all three nodes, and a node serves
those whether or not its ledger opens. See [the decision](log-mending.md). A frame that nobody has is named in `problems`, and costs no other.

The Raft log had the same fault: rot in each of the three cut them all short of the feeds, which then ignored new entries, and positions were given out twice. `SoundRuns` now finds the entries after
damage, and the log begins there if the feed's checkpoint covers the damage. Damage to the last second's entries, after the checkpoint, still cuts the log, and the
other two then have them.

A damaged `raft.peer` made a disk count as empty, so three of them founded a new log over the old. Such a disk is now kept until other nodes have the log. It is not mended, so
with all three damaged the log stays down.

**Tests.** `RotTest`, `ReturnTest.rotInEachRaftLogCostsNoLaterEntry` and `rotInEachPeerFileEmptiesNoDisk`.

**Cost.** A repair needs room for one more segment, up to 32 MiB, and copies all of it. A start takes one more pass of checksums over the Raft log. Neither was measured.

**Later.** What this left is in the entries on [a rejoin](bug-rejoin-deletes-only-frame.md) and on [`raft.peer`](bug-two-damaged-peer-files.md).
