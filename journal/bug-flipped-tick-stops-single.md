# One flipped bit in a recent tick stopped a single server for good

**Found by** a tester of the single server.

**How it showed.** A bit flipped in `ticks-*`, past the store's checkpoint. After a restart no shard or group came to life, yet
posts with no id were acknowledged. The write was whole in `entries-*`, until `recover --drop-damaged-entries` deleted that.

**Cause.** A log node mends its feed from the others, and this one has none. Its entries are of no use without the state
that they began from, and it keeps only the newest checkpoint. A bit in that checkpoint, or in the retry keys, was as fatal.

| Option | Verdict |
|---|---|
| Keep an older checkpoint, and all entries since, until the holders have passed them | Designed, and not built. The older state needs retry keys that have been trimmed. And empty entries are not written once a checkpoint covers them, so each restart leaves a gap that no replay can cross |
| Correct single bits by the checksum | Not built. It does nothing for a sector |
| **Keep a second file of what a start needs** | Chosen. `Patchwork` already mends a file frame by frame from any source, so this is one more source |

`SecondCopies` has the checkpoint, the retry keys, and the segments of ticks that a holder would replay. New frames are checked
and copied before the checkpoint that covers them. Until then they can still be made from entries, so damage there exits, and the
next start replays them. It begins at format level 4, since 0.6.0 would never erase those files.

If both copies of a frame are lost and the store has not passed it, the log now refuses writes, names the file, and keeps its
entries. A recovery deletes no entries: it renames the files from the damage on, and erasure takes those in its time.

**A wrong guess.** I first made every start mend its checkpoint, and never replay from the first entry. But a young folder
without second copies then had no way back, and a test of a disk that skips its syncs never ended. That replay stays for such folders.

The first version [left two gaps](bug-second-copy-never-mended.md).

**Cost.** The feed is written twice, with three more syncs a second, none of which a write waits for. The copies take about
60 MB for a full retry window, and the feed since the holders' oldest checkpoint.

**Tests.** In `SoleConsensusTest`: `aDamagedOrMissingFileOfTheFeedIsMendedFromItsSecondCopy`, `aTickThatRotsUnderARunningLogIsMended`,
`aTickThatIsDamagedBeforeItsCheckpointIsMadeAgainFromEntries`, `noWriteIsTakenAndNoEntryDeletedWhileTheStoreCannotPassAHole`, and the two that
begin `aRecovery`. All fail without the fix.
