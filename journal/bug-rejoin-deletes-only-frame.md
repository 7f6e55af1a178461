# A log node that rejoined deleted the only sound copy of a frame

Found by a model fixing [the mending of frames](bug-three-rotten-logs.md), by reading, and then shown on Ratis.

**How it showed.** After `--without`, a frame rotted on the survivor. The other node rejoined, emptied its folder, and nobody had the frame.

**Cause.** `Ledger.create` deleted all segments. It serves a rejoin, a fork and a missing checkpoint alike.

**Fix.** It renames them to `Spares`. A spare goes once the files that cover it are synced and have passed their checksums, and the rest once the node is ready. `FrameSources` asks for spares
after all live files. A spare may go on into a history that was lost, and retry keys have no running checksum that would show it. So its name has the position
that its feed had reached, and the asker takes only frames from before that and before any leap past it.

| Option | Why it lost |
|---|---|
| Keep the files in place, and let the fetch lengthen them | Frames of keys with one row each have one length, so lost keys would fit without a trace |
| Keep all spares until the copy is open | It needs [room for two feeds](bug-return-needs-double-disk.md) |

**Tests.** `SurvivorsTest.aRejoinKeepsAFrameThatIsDamagedOnTheSurvivor`, which now also asks that the survivor is mended. In `RotTest`, `aNodeThatRejoinsKeepsTheOnlySoundFrameThroughACrash`
and `aNodeThatRejoinsGivesNoKeyOfALostHistory`. `KeepingTest.aNodeThatRejoinsNeedsNoRoomForTwoFeeds`.

**Cost.** A rejoin needs room for about four more segments, or 128 MiB, which the default reserve covers. It reads each fetched file once more. `feed-copy` 3.
