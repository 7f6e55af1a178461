# Forced recovery is a command, and no disk gives up a write

**Problem.** `node --without` was a start option that destroyed data. Left in a unit file and never carried out, it fired after 3 s of silence at any later start. Its Raft term came from the clock, so it beat every
other log, and the other two nodes emptied their disks to rejoin it. On real processes 200 acknowledged posts vanished from both disks in 2 of 2 runs of each of three cases, and `healthy` was true. One case needed only one crash and a late network.

Two faults were in that: an order that outlives its moment, and a node that empties its disk without asking what is on it. A command cures only the first, since it can still be run on the wrong folder.

## The order

| Option | Outcome |
|---|---|
| The command founds a cluster of a new name, as a restore does | Lost. Every node must restart, and matchers' folders would be foreign, so each recovery would be a restore |
| The command writes the leap and the new members itself | Lost, though it was the first plan. It cannot hear the cluster. The leap would lose its witnesses, which make up for a slow clock. A folder that was recovered by mistake beside two sound nodes would stop them at its first start. And the shorter of two survivors could not be told so |
| **The command notes the order in `raft.peer`, and the next start uses it up** | Chosen. One rename, and the folder's lock keeps it from a running node |

The start either carries the order out or drops it, durably, as soon as it hears an objection. The first draft only waited on an objection, as the option had. That left the order armed: a refused recovery would have fired when the
better node next restarted.

The tie-break by name could not go. Two survivors with equal logs that are both recovered hear each other before either goes on, and one comparison is cheaper than two logs and an operator. The mark of a spent order, and terms that follow the clock, are gone.

**The survivor takes a new peer id.** With the old one, the nodes that were left behind could learn its term from a refused call, elect a leader above it, and have Ratis truncate its log. The clock's terms had only made that a race.
The two new entries go in by one rename, and `raft.peer` follows from them at the next read of the disk, so there is one commit point and the path after a crash is the ordinary one.

## Which log goes on

Each log has a `Descent`: for each recovery, the last entry that was kept, and the first term, which is drawn from 2^40 and so names it. A child ends its parent. Two children of one log have no order: without a clock or a witness, both survivors saw the same.
So the one with a majority of the log nodes goes on, or else the one that alone has a leader, or else neither. None of that counts three nodes.

Leaving the order to the terms, with no descent, was the smallest change. But a stale survivor with the higher term would then have stopped the log that serves at each restart of it.

## What a disk holds

A node that must rejoin first compares its disk with the leader's log, in every case and not only after a recovery.

| Test | Why not alone |
|---|---|
| Its Raft log ends after the point that was kept | A leader proposes an empty entry every 75 ms, so nearly every node would wait for an operator with nothing to lose |
| Its feed has positions that the leader's lacks | The checkpoint is up to a second behind the acknowledgements |
| Apply the rest of the Raft log to get the exact positions | It needs the retry keys, up to 544 MB, and the entries may be uncommitted |

So it is the second, and an entry *with writes* after both the checkpoint and the kept point. Such an entry may be a retry or uncommitted, and the node then waits needlessly. The feed's test also covers recoveries by earlier releases, which recorded only their leap.

A node that waits stays up. It answers at the gate, so it holds up no restart, and `problems` names the positions. To exit would have been less code, but under a supervisor it says the same thing in a loop, to nobody.

## An outvoted feed

Two nodes with one fault look, to every node, like a third with one fault: swap which state is called sound, and all messages are the same. With three nodes no rule is right in both, and the single fault is far likelier.
To stop the outvoted node would cost the log its spare at each single fault, and save nothing, since the other two go on. So it repairs itself as before, but its old feed is never deleted, and `recover` can go on from a bare feed.
That costs the room of a feed, for at most two of them.

## What cannot be prevented

- **Two logs in a partition.** See [bug-two-logs-go-on](bug-two-logs-go-on.md): both sides see a silence that they must go on through in another history. They now stop the parent on first contact, and erase neither.
- **A leap below an earlier one.** See [bug-leap-by-slow-clock](bug-leap-by-slow-clock.md). The earlier survivor now keeps its writes and names them.

## Two more faults, tried

**The survivor's disk is lost while the others refill.** On real processes this lost everything at first. A node had given up a feed of 501 positions and been sent 99 entries, and `recover` went on from those. The 501 lay beside them as spares,
with no checkpoint. Spares now keep their checkpoint and go early only if the fetch needs their room. They count among what the disk holds, and `recover` takes them back if they reach further. What followed that checkpoint, a second at most, is lost with the survivor.
The test for this found another hole: two empty nodes that had prepared to found a log started it once the third was no longer blank.


**The disk goes back to an image with the order still in it.** The order is carried out again, if the others are silent. It draws another term, so it is a sibling, and `RecoverTest` shows the majority going on beside it.

## What an operator's mistakes then found

**A right disk, put back beside old ones, was erased.** All folders went back to old images, which then gave out more positions than had been lost. `problems` advises putting the right disks back. The first one "lacked entries that it
acknowledged", its feed ended before the leader's and had the same leaps, and so it rejoined: 200 acknowledged posts were gone from it, with `healthy` true. A span of positions does not name a history. Spans now carry their runs.

**Raft joined the two histories.** Both had used the same terms. With all three nodes restarted and the right disk's log the longer, the other two appended its last entries to their own, and then all three feeds differed.
So the gate now starts no member while another's runs have parted from its own. It compares only the leaders' ids, which a fork within one log cannot change. Letting two outvote one was rejected, as for two clusters: the one may be the right disk.
An image of a running node whose history has had no election since is not caught here, and is kept as an outvoted feed.

**Going back loses old subscriptions.** A recovery from a folder that lacked 30 posts was taken back as the manual said, 25 s later and with a checkpoint each second. The matchers had replaced their checkpoints by then, the feed was trimmed, and all 50 subscriptions were lost.
With the matchers' checkpoints past the stale folder's end, their groups did not start in between, and all came back. Matchers now [keep their folders](kept-folders.md).
