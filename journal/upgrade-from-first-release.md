# What 0.1.0 left is replayed only where that is certain

Release 0.1.0 wrote down neither its retry window nor which history a matcher's checkpoint was of. Two rounds of fixes guessed at both
([the window](bug-window-changed-at-upgrade.md), [the checkpoints](bug-matcher-history-holes.md)), and each left a way to be wrong. This entry replaces the guesses with tests that are exact.

## The log's last writes

**Problem.** The entries after a log node's last checkpoint have been answered, and must be replayed with the window that 0.1.0 had. `OldWindow` bounded it from the sizes of files, and `OldVerdicts` read
the verdicts from keys that 0.1.0 had appended. For the last 100 ms neither knew, so a window that was changed with the upgrade could move acknowledged writes.

| option | result |
|---|---|
| Refuse every folder with writes after its checkpoint | The plan at first. But 0.1.0 takes no checkpoint when it stops, so that is every cluster that is stopped within a second of a write, and our own stored cluster, which was killed just so on purpose. What a release stored must open |
| **Refuse only if one of those writes may be a retry** | Chosen |
| Refuse only retries that are nearly as old as the window | It needs the window, which is the thing unknown |

**Why that is exact.** The window is consulted for one thing: whether an earlier write with the same key is remembered. 0.1.0 deleted a file of keys only once all of it was outside its window, so all that it remembered is in the files that the
checkpoint lists, and the new release can remember no more than those. If no key of the last writes is in them or comes twice, both find nothing under any window, and give the same verdicts. `OldTail` checks that before anything is opened.
A node that lagged gets the missing entries from the others, and may replay them otherwise. But the last committed entry is on a majority, each of which has passed the check, so the two outvote it.

`OldWindow`, `OldVerdicts` and their hooks in the state machine are gone. The rules of version 1 stay, since they replay the tail.

**The advice was wrong at first.** With a real build of 0.1.0, the three log nodes refused and changed no byte. But the new matchers, started beside them, compacted their bodies meanwhile, and 0.1.0 then stopped at `nearwatch-bodies` 2.
No test had gone back. A matcher now rewrites nothing until a log has vouched for its folder. The wait in the message is 15 s since 0.1.0 checkpoints only every 10 s when entries store nothing, as retries do.

## The matchers' checkpoints

**Problem.** If the log lost writes and used their positions again, a checkpoint of 0.1.0 could pass for one of the new feed. Its last 64 bodies were compared with the log, which finds a kept post and not a lacking one.

| option | result |
|---|---|
| Stamp the matchers' folders at the upgrade, and refuse unstamped ones later | A matcher that is down on that day loses its disk for nothing, and "later" needs a definition |
| Rebuild every such group from the feed | The feed is trimmed |
| **Give the checkpoint the checksum that it implies** | Chosen. The feed's checksum is 0 for just as far as 0.1.0 made it. So a checkpoint of 0.1.0 claims 0 at its position, and the usual comparison refuses it if a later release gave that position out |

**Wrong guess.** That version 1 of the checkpoint's head means 0.1.0. Release 0.2.0 wrote the same head, and would have had every folder refused. The engine's state behind it tells them apart.

**What no release can find.** If 0.1.0 itself used the positions again, both histories have the checksum 0. A checkpoint that names no post of the lost history is then byte for byte what the true feed would have given had its posts there
matched nothing, and only a replay could tell, from a feed that may be trimmed. The same holds for a folder of 0.2.0 that has lost its `feed-mark`. Both take two log disks rolled back at once. The comparison of bodies stays for them.

**Tests.** `OldTailTest`, `OldTailIT` on a folder of the real release, and in `ForgottenWritesTest` `aFolderOfTheFirstRelease…`, which was the expected failure, and `aMatcherThatNoLogHasVouchedFor…`.

**Cost.** An upgrade reads the files of keys once more if writes follow the checkpoint: 352 MB for a full default window. A cluster that changed no setting is refused too if it was stopped within 10 s of a retry, since nothing shows that it changed none.
