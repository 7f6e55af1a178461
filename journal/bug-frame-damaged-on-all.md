# One old frame that was damaged on every log disk kept the whole log down

Found by a model fixing [rot on all log nodes](bug-three-rotten-logs.md). After `--without` it took only one disk.

**Cause.** A ledger opened only if every frame that it read was sound, though no new write depends on old ticks.

**Fix.** If mending fails, the ledger opens with a `Hole`, which is only in memory. Readers of those positions are sent elsewhere, `problems` names them, and `HoleWatch` keeps asking for the frames. A node that copies
takes only the holes that its source has named, since a hole breaks the chain of checksums, and might hide where two feeds meet.

| Option | Why it lost |
|---|---|
| Write a filler frame | It destroys bytes that a passing error only hid, and others would copy it as sound |
| Count the feed as trimmed through the hole | Matchers would give up checkpoints and groups, for an error that may pass |

A node's `feed_oldest_position` lies past its holes, so that a group which needs one counts as lost, and can be given up.

**Tests.** `SharedDamageTest.aTickThatNobodyHasStopsNoWrite`. In `RotTest`, `aTickThatNobodyHasKeepsOnlyItsOwnReadersWaiting` and `aNodeThatIsAloneWithItsDamageIsMendedWhenTheOthersReturn`.
`aFrameThatNobodyHasCostsNoOtherAndIsReported` now waits for the mending, where it used to wait for the log to come up.

**Cost.** While there is a hole, each node searches a segment for each other every 10 s.

**Left.** A file that is too short on all three, or a hole that cannot even be read on the source of a copy.

**No fix for retry keys.** Take two histories that differ only in the key of one write, whose frame is then lost on all disks. The disks are the same, as ticks hold no keys. A write with one of the two keys must be dropped in
one history and stored in the other. To store it may put a post twice into a result, and to drop it loses a write. Nor can the log wait for the key to expire, since only writes move the window.
`SharedDamageTest.retryKeysThatNobodyHasStopNoWrite` is expected to fail. A node that is still running has the keys in memory, and could write them again; that is not built.

**The reader that waits.** `RotTest.aReaderOfATickThatNobodyHasGetsAnAnswer` is expected to fail. The only answer would be "trimmed", which lost above.
