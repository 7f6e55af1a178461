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

## A folder that lacks writes

**Wrong guess.** Above, that finding a lacking post takes a replay of the whole group, and so a whole feed. A result is the nearest of a set, so a sound state takes none of the feed's posts again, from wherever they are offered.

**How it showed.** On real processes: 0.1.0 took 50 posts that nobody wanted, all log disks went back, and it gave those positions to three matching posts while the matchers were down. After the upgrade the result lacked them. With the fix both folders were refused, and a sound cluster of 0.1.0 opened.

**Fix.** Before a folder with no runs is used, each checkpoint that no checksum covers is given the retained feed up to its position (`StateCheck`). It is refused if it takes a post, lacks a subscription that the feed leaves live, or has one that the feed ends.

| option | verdict |
|---|---|
| Refuse every folder of 0.1.0 whose feed is not whole | What a release stored must open, and nearly every feed is trimmed |
| Mend the state with what it lacks | The folder is then known to be of another history, and may be wrong at trimmed positions too. The other holder's may be sound |
| **Refuse it, unless an operator vouches** | Chosen. An empty folder then fetches or rebuilds the group. `files/vouched` keeps the last copy from being lost for one post |

**Tests.** `ForgottenWritesTest.anOldFolderIsRefusedIfItLacksWrites…` and `aSoundOldFolderIsUsed…`, and `StoredClusterIT` for a sound folder of the real release.

**Cost.** The first start after 0.1.0 loads each checkpoint twice, and matches the retained feed without routers. That was not timed on a full feed.

**Still open, and no fix is possible.** At trimmed positions a sound and a spoiled execution leave the same bytes on all disks (`…IsRefusedIfTheWritesThatItLacksAreTrimmed`).

## Why a refusal does not close it

It was proposed again to refuse every folder of 0.1.0 whose feed is trimmed, unless an operator vouches.

1. Take a run in which the log went back and reused positions, and the run that made only the writes which the matcher saw at those positions. Continue both alike until the positions are trimmed. Where the two kinds of write leave the same counts and retry keys, or those have left the retry window, all disks are equal: 0.1.0 kept no checksum. So any rule treats both alike, and one that refuses the spoiled folder refuses the sound one.
2. The feed is gone, so a refused group with no other holder cannot be made again, and the other holder is refused too. The only way on is to vouch, which opens the spoiled folder as it is. It even skips the `StateCheck`, which does find some spoiled folders. So a refusal of all would make operators vouch by habit, and let more through than now.
3. Releases 0.2.0 to 0.5.0 opened such folders and gave them true checksums. No later rule can know those.

What is left is the operator's own knowledge that most log disks went back under 0.1.0, which is beyond the fault model. The known issues say what to do then.
