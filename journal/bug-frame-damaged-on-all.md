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

**The reader that waits.** `RotTest.aReaderOfATickThatNobodyHasGetsAnAnswer` is expected to fail. The only answer that ends its wait would be "trimmed", which lost above. `/v1/feed` now answers 503 with the cause, at once.

## Later: an operator can drop the keys, and backups go on

The only way out of damaged keys was a restore, which loses confirmed writes for the sake of a few keys. `nearwatch recover --drop-damaged-keys` now writes blank rows in their place on one stopped node, and the others mend their files from it.
No node's logic changed. The hole's length tells how many frames it had, so the file keeps its length. (`SharedDamageTest.anOperatorDropsThoseKeysOnOneDiskAndNoOthers`)

| Option | Why it lost |
|---|---|
| Drop them unasked | A retry would be stored twice, with nobody told |
| Shorten the window to after the hole, so that dated retries get 412 | It does nothing for undated ones, and gives up the sound keys before the hole |
| A setting | Left on, it would drop keys whenever the other nodes are merely down |
| Find one flipped bit by the checksum, as the store does | It would pass both tests, and mend no bad sector. A frame of a megabyte of noise would pass for one flipped bit once in 500 |

One risk remains. The entries after a node's checkpoint are applied again. If one of them was a retry of a dropped key, it is now stored, and the feed differs from what was served. Readers then refuse it by its checksum, as after a rollback. That was not tried.

A backup begins with the log's newest segment, so a hole there failed every backup until 32 MiB had been written. The next write after a hole now begins a segment (`BackupTest.aNewTickThatNoLogNodeHasStopsNoLaterBackup`, which failed before).
