# Before a finalize, a keyless repeat could undo a later write

**Found by** reading [the design of the guard](keyless-writes.md), which begins at format level 3.

**How it showed.** In a cluster that came from 0.5.0 and was not finalized, a `PUT` with no key was stored again when a proxy repeated it, over whatever had come since.

**Cause.** The log's traces need a new form of edit, which a log node of 0.5.0 cannot read.

| option | verdict |
|---|---|
| Refuse all keyless edits until the finalize | Sound, but it fails every such write during a rolling upgrade |
| Ask the log first, and edit afterwards | A try that stalls between the two steps lands after its twin |
| **Use the content as the edit's retry key, and answer a duplicate with 428** | Kept. Every release's log has retry keys |

**Fix.** Below level 3, a keyless edit that changes something is named by its content. One that changes nothing must still be judged by the log, so an empty sweep in the same request takes the name. From level 4 the log takes such a row for an overtaken trace, so a repeat that straddles the finalize is withheld too.

**What cannot be mended.** A gateway that still runs 0.5.0 leaves no name and asks for none, and its requests do not differ from those of a new write. The guard holds from the moment that all gateways are upgraded.

**Cost.** Until the finalize the guard is stricter: a keyless put that brings back an expired post, or that races its own twin, gets 428 too. An edit that changes nothing takes one more position, the first time.

**Tests.** `EditorTest.beforeTheThirdLevelAKeylessRepeatUndoesNoLaterWriteEither` and `aKeylessRepeatUndoesNothingThoughTheUpgradeWasFinalizedSinceItsFirstTry`. Both failed without the fix.
`gatewaysThatRaceForOneIdAllSucceedAndNeverLeaveTwoPosts` sent four equal keyless withdrawals between puts, which only the bug let pass. They now have keys.
