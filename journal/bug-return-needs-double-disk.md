# A log node that returned needed room for two feeds

Found by a model testing the log.

**How it showed.** After the feed had rolled over, the node filled its disk with the new feed beside the old, and stayed out.

**Cause.** Old segments were deleted only once the whole copy had been opened. Likewise a running node trimmed only in a checkpoint, which needs room and a new entry.

**Fix.** Before a fetch, `Leftovers` deletes segments that the source has trimmed, oldest first, but only as many as keep `disk_reserve_bytes` free. They are taken off the node's own checkpoint, which
stays usable for a forced recovery while its newest ticks and its keys can be spared. A running node that is short of room, and has made no checkpoint for 2 s, trims in the same way.

That was not enough for the case that showed the bug, and the guess that it took a fetch was wrong. Its posts compressed well, so the Raft log still served the node. But a node trimmed only what
a second had vouched for, and nobody vouches for a node that is far behind. It now also trims what the other log nodes have trimmed.

**Tests.** `KeepingTest.aNodeThatReturnsAfterTheFeedHasRolledOverNeedsNoRoomForTwo`, `aNodeThatIsCatchingUpTrimsWhatTheOthersHave` and `aNodeWhoseOwnFeedHasFilledItsDiskTrimsItOnceItMay`. The first at first left no room for a second checkpoint, and failed for that.

**Cost.** A crash between the deletion and the new checkpoint leaves the node to copy another's state.

## A node that is started on a full disk

It trimmed nothing, for three reasons. Opening the feed wrote the checkpoint again. The feed was not used before Ratis started, which needs 8 MiB. And with all three full, nobody vouched for anybody.
Now an unchanged checkpoint is not written, a node that the gate would let resume hands its feed to the keeper at once, and one that is short of room trims by its own feed's end.

`KeepingTest.nodesThatAreStartedOnDisksWhichTheirFeedHasFilledTrimIt` and `ReturnTest.aNodeThatCannotStartPassesOnWhatOnlyItHas` show it.

## A full node that must rejoin

It stayed at the gate, since only a feed that the gate had vouched for was trimmed, and one that is to be given up may be of a lost history. It now deletes, spares included, the ticks that the other log nodes have trimmed, and serves nothing meanwhile.
To give the peer up first, and free the Raft log, was dropped: a disk that fails looks the same to the probe, and must not be erased.

`ReturnTest.aFullNodeThatMustRejoinFirstDeletesWhatTheOthersHaveTrimmed` shows it. If the others have trimmed none of it, the disk is too small for the feed, and the node waits for room.
