# After a power cut, `up` no longer started on its folder

**Found by** a model testing power cuts, on ext4, XFS and btrfs.

**How it showed.** `description.json` and `cluster.json` were empty. In the same cuts the files of `nearwatch keys` were empty or gone.

**Cause.** They were written and renamed with no sync. The nodes' own syncs then made the names durable, and not the bytes. `restore` did not sync `--dir` either.

**Fix.** `Durably` syncs a draft before it renames it, and the folder after, and syncs the parent of each folder that it makes. `up`, `demo`, `keys`, `backup`, `restore` and every node's folder use it.

**Test.** `SyncedFilesTest` reads the syncs, in order, from the JVM's flight recorder. That needs no shim and no cut.

**Cost.** A dozen syncs at a start.
