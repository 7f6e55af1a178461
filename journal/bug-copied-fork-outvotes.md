# A fork that an emptied node had copied outvoted the sound node

Found by a model building [the digests](log-forks.md), and left then.

**How it showed.** One node had lost its retry keys in a way that no checksum showed. An emptied node copied it. At the next retry the two stored the post again, and the sound node gave up its feed.

**Cause.** The digests covered what the entries gave, and not the state. And a node handed out its newest state, whether or not anyone had vouched for it.

**Fix.** `Audit` compares the whole state at every eighth entry, with a running sum over the retry keys. With three nodes up, a fork is now mended within a second, before it shows. A state is handed out only once a second node has
vouched for it by both digests, unless no other node is applying entries. A backup is no witness, and waits only for the feed's digest; the first version refused it too (`twoThatDifferOnlyInAnAuditCanBeBackedUp`).

| Option | Why it lost |
|---|---|
| A copy never counts against the third node | After any repair, one later fork of the third would need an operator |
| Put the whole state into the digest that holds writes back | Three feeds of 0.1.0 can differ harmlessly in their oldest key, and would stop each other at the upgrade |
| Keep checkpoint and Raft log while audits differ, for an empty third to replay | Writes go on meanwhile, so the disks would fill |

**Tests.** In `SharedDamageTest`: `aForkIsMendedBeforeItShowsSoThatASecondFindsNoAlly`, `aForkThatHasNotShownIsNotCopiedToAnEmptyNode` and `aForkIsNotCopiedBeforeASlowerNodeHasHadItsSay`.
Older tests that needed a fork to stay hidden beside two sound nodes now plant it just after an audit, or in the running node.

**Cost.** A state is encoded 2 to 12 times a second, and each record is hashed twice. A copy may wait up to 1.5 s. Neither was measured. A new link, `feed-audits` 1.

## What cannot be fixed

**Two nodes with the same fault.** In one history A and B have the same wrong state and C the right one. In another, C alone has gone wrong, and has come to the state that was right in the first. Every byte on the disks and links can be the same,
since a state carries no proof but the entries that made it, and those are trimmed. The second history is the one fault that is promised to heal, so C must lose in both.
`twoNodesWithOneForkDoNotStoreARetryAgain` is expected to fail. The same holds for a copy that is made while the third is down: to refuse it would keep the log down after one crash and one lost disk.

## Two differ while the third is down

The audit settles one more case. A node that restarts with another state comes again to an audit that it had agreed on, and is outvoted by that (`aNodeThatReturnsChangedIsOutvoted…`).

Otherwise there are two states with good checksums, and either may be the wrong one. To go on with one of them, say the leader's, stores a retry twice or drops a new write in the history where that one is wrong.
To apply the entries again from the last checkpoint would find a passing error, but not one that is in the checkpoint, and needs a restart through the gate, which waits for the third as well. So writes wait, and
`aDisputeIsSettledWhileTheThirdNodeIsDown` is expected to fail.
