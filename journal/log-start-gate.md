# Starting a log node whose disk may have forgotten

## The problem

Raft's safety rests on disks that keep their promises. Ours may come back empty or as an old copy, and a node cannot see the
second from inside. `ForgetfulDiskTest` has the histories on real Ratis: an old disk and a laggard electing each other, the
same with an empty disk, and an old disk following a deposed leader that was frozen.

## Options

**A new peer id at every start.** Simple and safe, but a membership change needs a majority, so nothing comes back after all
three have been down. Not built.

**Ask a majority, or "the leader".** Built, as a planted bug: the gate opened on one answer instead of two. Both old-disk
tests then failed, with a position acknowledged for two different posts. The empty-disk test still passed, since a new peer
has no vote. So the new id protects against empty disks, and only asking everybody protects against old ones.

**Ask everybody, then hold back our own votes until caught up.** The first plan. Refusing votes is an interceptor on the
gRPC port. Refusing to *stand* is not possible from outside: a candidate counts its own vote, the transport cannot be
wrapped (`GrpcLogAppender` casts it to a final class), and Ratis's pause of elections leaves a node a candidate with no
election running.

**Ask everybody, and hand the others a floor.** Chosen. The best log reported is the floor. The starting node has the others
confirm it before it starts Ratis, and nobody votes for a candidate below it. It needs only the interceptor, and the node
may vote at once. Floors only rise, so their order of arrival does not matter.

## Details that the argument forced

- A reported end of log must be synced first. Otherwise a crash could leave a floor that no log meets.
- A peer that is still being filled reports no log. Its entries were never counted, and it may be about to drop them.
- Founding needs its own round: nobody starts until all three have a founder's peer on disk. Otherwise the slowest founder
  looks like a lost disk.
- A torn Raft segment is cut, and the node is then an old disk. Treating it as empty was simpler, but one power cut can tear
  all three.
- Going on without a node is done by writing two entries into the stopped node's log: a configuration of one, and the leap.
  Proposing the leap after an election would let a writer slip in before it.

## What it costs

A node that restarts while another is down waits for it, where plain Raft would go on. And the gate trusts the answers: an
empty disk and an old one at the same moment are not noticed.

## Measured

Posts at 65,000 a second, each node a process pinned to one core of a shared machine (`LogBenchmark`):

| Done to the leader | Longest gap between acknowledgements, ms | Ready again, s |
|---|---|---|
| frozen for 2 s | 927, 401, 515 | 0.3, 1.2, 0.7 |
| killed | 532, 862, 875, 778 | 21.5, 31.7, 42.4, 21.8 |
| killed and wiped | 847, 907 | 37.3, 29.9 |

The gaps are under a second with little to spare. From Ratis's source, a follower notices between one and two time-outs of
150 to 300 ms after the last word; the rest is presumably the new leader's cold code sharing its core with the compiler.
The slow returns have a full retention on disk. Sampling one showed no single cause: about 8 s to check all files and rebuild
the retry keys, then catching up under load, with 6 s of compiling on the same core.

## A restart beside a dead node cannot be let through

A is down, B restarts, and C has run throughout. In one history B's disk is the true one. In another, A and B acknowledged a write while C was cut off, and B came back on an image from just before that, which is
one rolled-back disk and within the promise. B's disk and all that C has heard are the same in both. To go on in the first history is to lose the write in the second, though A still has it.
`ForgetfulDiskTest.trapAnOldDiskAndALaggardElectNobody` is the second, and `SurvivorsTest.aRestartBesideADeadNodeStopsNoWrites` the first, which is expected to fail.

Two ways round it cover only a part, and were thought through but not built.

| Option | Why it lost |
|---|---|
| Drop a node from the members once it has been dead for a while | B then needs only C. But if B's disk is lost next, a returning A is no member, and the log needs `--without` where it now heals |
| A node that is stopped on purpose leaves its last standing with the others | It does nothing for a crash or a power cut, and an operator can simply not stop a second node |

## A sole member needs no vote while a second one joins

The gate kept a sole member from starting below the floor, since no floor stops a candidate that asks nobody. We assumed that the entry which adds a second member ends that. But while the members change from {A} to {A, B}, Ratis
still lets A win alone (`RaftConfigurationImpl.isSingleMode`, the only such case in 3.3.0). An image of A's disk from those milliseconds led with its short log, and cut 50 acknowledged posts from a sound node. The model had missed it twice over: its Raft followed the paper,
and no history began with one member. It now has both, with images at each step of a change, and loses a committed entry if the new rule is taken out.

| Option | Why it lost, or won |
|---|---|
| Treat every disk with two members as needing no vote | It needs no new fact about the disk. But a member of a settled pair that is behind the other's purged log could never borrow, where Raft now refills it |
| Give up such a peer whenever there is a leader, as a sole member did | In a log of two the leader needs that very peer to commit its replacement. A plain restart at the wrong moment would stop the log for good |
| Go by the old half of the newest configuration, and borrow while the leader has only two members | Chosen. Only the node's own gate needs the fact, so no message changes |

The first two were reasoned through, not built.
