# Log nodes whose files ended at other places could not mend each other

A lead from a model reading the log, then shown on simulated disks.

**How it showed.** One node had run with a smaller `retry_window_positions`, and so had shorter files of keys. With rot on all three, in frames that another node had, the log stayed down.

**Cause.** Frames were asked for by file and offset. The settings decide where a file ends.

**Fix.** They are asked for by the position that they follow, with file and offset as a first guess. If that fails, `FrameSearch` looks through the file for a header with that position and a good checksum, which
also finds frames that lie behind damage.

**Test.** `RotTest.nodesWhoseFilesEndAtOtherPlacesMendEachOther`.

**Cost.** A wrong guess reads up to two segments for each megabyte that it gives.
