# After a power cut, a single server took a damaged last write for an unfinished one

**Found by** a tester of the single server, on a disk that drops what was not synced. The manual had admitted it in a line.

**How it showed.** A withdrawal and a subscribe were acknowledged, the power was cut, and one bit of their frame flipped. The
server started healthy. The withdrawn post was live, the search got 410, and their positions were given out again.

**Cause.** The mark `synced-N` was renamed after each frame's sync, but the rename was not synced. So a cut set it back, and
nothing then said that the unsound frame had ever been whole.

| Option | Verdict |
|---|---|
| Warn and leap whenever the last frame is unsound | Not built. Every ordinary power cut could then end all streams, and a frame that is cut off or zeroed leaves no trace |
| Write each frame twice within the one sync | Not built. The two must lie in different pages, which costs 4 KiB a tick, and a zeroed or truncated tail takes both |
| **Sync the mark before the answer** | Chosen. It needs no new format |

One sync cannot do: whatever it covers may be found half written, so only a later write can say that it ended.

**A second fault, found by reading.** A frame that was never acknowledged could be unreadable at one start and readable at the
next. It then took the place of the entry that had since been given its index. A file now counts only up to the next one's
first entry, which also lets a start skip the files that its checkpoint covers.

**Cost.** A second sync for each tick with writes.

**Test.** `SoleConsensusTest.damageToTheLastWriteBeforeAPowerCutIsNotTakenForATornFrame`. Without the fix 20 of its 40 seeds fail.
