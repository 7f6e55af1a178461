# Copies that wait for an operator

**Problem.** A copy of a shard that did not fit was fetched again. That is right while the feed has all that the copy has. After a forced recovery or a rollback it does not, and testers lost acknowledged writes in five ways, each time with `healthy` true.

**Rule.** A copy that has seen more is never dropped for, or replaced by, one that has seen less. docs/internals/store.md lists each step with its proof.

| For a further copy that returns after another has answered | Verdict |
|---|---|
| Replace it, and leave its kept files | As before. Nothing tells the operator, and the manual lets them delete those |
| Let it win | Edits were decided against the other: a `DELETE` that found nothing would see its post appear |
| Merge the two | The same, and no record says what such a `DELETE` meant |
| **Keep it, answer nothing from it, and say so** | Chosen. A log node with writes that the log lacks does the same |

The price is an operator's step, and a log that trims nothing until then. Many further copies have seen only records that change no shard. They follow the feed on, so their digests show that, and they are replaced with no operator.

**Not built: waiting for dead store nodes.** A recovery usually follows the loss of machines, and the manual promises the furthest copy that is up. Writes that no running disk has cannot be served.

**Not built: going on from the store's history without a log folder from before the two parted.** The log would keep retry keys for writes that the store lacks, and confirm their retries.

## Digests

Two copies had differed for good while all looked well. A copy now keeps the sum of a hash of its live positions, which costs one hash for each change and does not depend on its segments.
Hashing the records too would make each removal read its record. The feed's checksum and the blocks' cover those bytes, but a record that is spoilt on the heap goes unnoticed.

Copies note it after the first tick of each second of the log's clock, and after their last. So busy and idle copies both have positions in common, and nobody has to agree on any.
The odd copy is not replaced by itself: a wrong copy that has been fetched once would outvote the right one. Of two that differ, neither answers. A node that restarts may answer for the second until it has compared again.

## Tests that now need an operator

Four cases healed unaided in 0.4.0. Each was looked at again, and none can do so without a loss.

| Test | What 0.4.0 demanded | Why not |
|---|---|---|
| `LeapTest.aFurtherCopyThatReturnsLateChangesNoAnswer`, `aCopyThatWasPassedOverDoesNotWinTheNextRecovery` | That the further copy be replaced | It is alone in having 30 acknowledged posts. But the shard must answer with no operator. After a second recovery it did not, since the planner waited for the held copy to fetch the chosen one. It no longer does |
| `LeapTest.ifTheChosenCopyIsLostBeforeItIsFetchedTheNextOneWins` | That the next copy win while the chosen one's node is silent | A pause looks the same, and [lost writes](bug-recovery-drops-paused-winner.md) |
| `RecoveryTest.aCopyOfAnotherHistoryIsReplacedOnlyOnAnOperatorsWord` | That a copy with another checksum be replaced | After a rollback it is the one with the acknowledged writes |

`AnswersTest.bodiesThatAFullLinkHasNoRoomForAreNotRead` again requires that the first ask read all its bodies. It asks for seven, where an answer now ends.
