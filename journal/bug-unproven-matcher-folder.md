# An old matcher folder was trusted without proof

**Found by** reading the code, and [left open](bug-matcher-history-holes.md) as a limit of the fault model.

**How it showed.** In the simulation, after the log had forgotten writes and given their positions out again. A folder with no `feed-mark` served results that lacked the new posts. And a folder that had run on into
the second history kept a lost post, since its last 64 were true.

**Cause.** A folder with no checksum passed unless something contradicted it, and only 64 posts were asked.

**Fix.**

- A folder with no checksum and no runs serves nothing if the log has a checksum at its position, since then the folder should have had one too. `status` says so, and nothing is deleted.
- Every post of a folder with no runs is compared, back to its last checksum or as far as the feed reaches.

**Wrong guess.** We meant the refusal to have no way round. But 0.2.0 marked a fetched checkpoint only once its copy had moved, and its `restore` wrote no mark, so a sound folder may have none, and may be the last copy.
An operator who knows that no log disk went back says so with the empty file `files/vouched`. The posts are compared even then.

**What cannot be fixed.** Two executions leave the same bytes in the matcher's folder, and a log that has nothing to tell them apart:

- 0.1.0 reused positions that are now trimmed. Neither side noted any checksum. To refuse that folder is to refuse every folder of 0.1.0, on a question that the operator cannot answer any better. If the positions are
  not trimmed, a kept post is found, but a lacking one would take a replay of the whole group, which an empty folder gives.
- A release before 0.4.0 reused positions and trimmed them, and a folder of the lost history [returns to lend a post](bug-lost-post-is-lent.md).

**Tests.** `ForgottenWritesTest.aFolderWithNoChecksumIsRefused…`, `aFolderWithNoChecksumIsUsedOnce…` and `anOldFolderIsRefusedIfItKeptAForgottenPost…`.

**Cost.** The first start after 0.1.0 reads the retained feed once, where it has posts. That was not timed.
