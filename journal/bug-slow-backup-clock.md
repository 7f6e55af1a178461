# A slow clock, or a bad bit, made a converted store expire early

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A backup without a store was restored with `--lifetime`. If the `backup` command's clock was slow, or one digit of `taken_at_millis` was damaged, the posts left that much too early.

**Cause.** The date was the earlier of the leader's clock and the command's, so that a fast leader could not make a backup that no restore accepts. Lifetimes later came to count from it, and need the opposite side.
No checksum covered `backup.json`.

**Fix.** The date is [the time of most hosts](time-by-most-hosts.md). If they are tied, the command's clock picks the date, and lifetimes count from the later side. That time and the checksum are in `backup.seal`.
A new field would have been simpler, but 0.4.0 refuses unknown ones, and must restore a backup from before `finalize`. A backup with no seal counts from the later of its date and its last tick, which has a checksum.

**Test.** `BackupManifestTest` flips every bit of both files.

**Cost.** A backup takes at least half a second, for the roster. A backup of 0.4.0 whose *leader* was slow has no better date in it; `restore` prints when its posts will expire.
