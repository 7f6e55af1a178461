# Five log nodes

## The problem

With three log nodes, one that restarts beside a dead one stops all writes, and [no rule can make that safe](log-start-gate.md). Five give nothing by themselves, since the start gate
waited for every node. It had to let a node through while one other is silent, though any two disks may be empty or old.

A node X may have forgotten two kinds of promise. An **acknowledgement** can still be counted by a leader, and so commit an entry that only two disks have. A **vote** can still be counted by the silent node C,
which then needs just one more, in a term that nobody else has heard of.

## Options

| Option | Outcome |
|---|---|
| The old rule, on three answers of four | Unsafe: 396 of 50,000 histories in the model |
| Have the other three enter a higher term | Not built. Higher than what? C's term is unknown, pre-votes do not bound it, and a large jump fails when two nodes jump at once. It also costs an election at each restart |
| A new peer id whenever a node is silent | Not built. It turns each plain restart into a lost disk and a change of members |
| Count nodes that are at the gate themselves | Not built. Two old disks and two laggards then lose a write that only the silent node has; `FiveNodesTest` has the history. This is why a restart of all five still waits for all five |
| **A cover and a fence** | Chosen |

A *cover* is a majority, without X, that runs in a leader's term and holds all that the leader had when it first answered. No entry then rests on X. A *fence* goes up on every node that hears X come to the gate:
it votes for nobody until that node has told it its term afresh, and then only in later terms. C's old candidacy can then never get its third vote. It needs no election, and nothing on disk, since a node that restarts raises its own.
The fence is checked again as a vote leaves, since Ratis may have had the request in hand while the old term was reported.

Digests now need a majority too. With one witness, two nodes that fork alike would vouch for each other.

## The model

`GateModel` runs the production `StartGate`, `Entrance`, `Cover` and `Fence` over a plain Raft with joint consensus. It is random, not exhaustive. Each row is 50,000 histories, which take 5 to 18 s on five shared cores.

| Rules | Nodes | Unsafe | Stuck after harm to a minority |
|---|---|--:|--:|
| As built | 3, 5, and 3 growing to 5 | 0 each | 0 each |
| Three answers of four | 5 | 396 | |
| No fence | 5 | 148 | |
| A cover by followers that have not caught up | 5 | 34 | |
| No floor | 5 | 588 | |
| A floor as soon as all answer | 5 | | 128 |
| No vote for a stranger, as in Ratis | 3 growing to 5 | | 9 |

In the histories of five, a node passed the gate without some answer 17,616 times.

**The first model proved nothing.** With random crashes and partitions, "three of four" failed twice in 20,000 histories, and "no fence" never. It became useful with an ambush: a node forgets the very promise that
it has just sent, the answer is held back, and its receiver is cut off. The log must also be idle meanwhile, or the candidate's log is too short to win.

`SimulatedGateTest` puts the same gate, with the real `Members` links, under whole log nodes in the simulated world. 500 seeds passed. Neither has Ratis, founding or forced recoveries.

## What it found in the old design

- **A node handed round its own log's end as the floor.** If it died before starting, nobody could be elected until it returned. That was one fault among three nodes. A node has not forgotten what it holds, so it now hands on only the best of the others' logs.
- **The leader's end is a dangerous floor too**, for five: a restart and the leader's death are within the promise. So a node waits up to 3 s for a cover even when all answer. After that the old risk remains.
- **Ratis can fail to elect anyone if the leader dies while adding a peer.** It refuses a candidate that it has not seen join, and a new peer refuses everyone until a leader tells it that it has joined. The first was guessed and then shown in the
  model, the second read in the source. Both fail on real Ratis in `NewcomersTest` without `Newcomers`.

## Growing

Some twenty classes take the list of log nodes once, at their start. To have them all follow a changing list would save a restart in turn, for something that a cluster does once. So the cluster file changes instead, every node reports
how many log nodes its file has, and the leader takes in a further one only when no running node lists too few. Otherwise a new node could win the lead where no gateway looks for it.

A node does not wait at the gate for listed nodes that are no members yet. So the log tolerates two forgotten disks only once all five are ready.

## Measured

The leader and one other were killed and started at once, under one serial writer, with ten processes on five cores of a busy machine:

| Their disks | Longest gap between acknowledgements, s | Healthy again, s |
|---|---|---|
| Kept | 0.74, 0.61, 0.62 | 4.9, 4.4, 4.8 |
| Emptied | 0.91, 0.62, 0.54 | 5.3, 5.8, 6.4 |

What five nodes cost at full load was not measured.

## Two waits that were found on the way

**A leader that Ratis stepped down sat out 1.5 s**, even when it alone could win. `Elections` cut that short only if its own check had made the leader resign. With one follower's disk stalled, the other behind, and the leader frozen for 0.8 s,
writes resumed after 2.57 to 2.84 s in eight tries. They now do after 1.09 to 1.14 s in four. The first guess, that the stalled follower won and could not commit, was wrong: it does not stand while it waits for its disk.

**A retry at the end of a Raft log counted as a write that a recovered log lacks**, so the node waited for an operator. Only the state machine can tell a retry, so the node now applies those entries to its own state and throws the result away (`Rehearsal`). A search of the key files would have
missed a retry whose first try is not checkpointed yet, which is the usual one. A *new* write that was never committed still holds the node. Its disk is the same as if the lost node had acknowledged that write with it.

## Two machines lost with their disks

Each row is one run with a store, with all nodes and clients on three cores. Neither lost anything or gave a wrong result.

| Run | Longest wait of a write | Every result is back |
|---|---|---|
| A market of 20,000 subscriptions and 600 posts a second, on five machines. The leader survived, and the groups that lost both copies happened to be empty | 0.7 s | Streams in 1.9 s, and those groups in 13 s |
| `TwoMachinesIT`, which takes the leader, a planner, and both copies of groups that are in use | at most 3.7 s | Within 34 s, of which 22 passed before the rebuild began |

The first was healthy 56 s after its ten nodes had started again on empty disks. The test had that step too, and passed, but took 183 s against 119. It was dropped for that, and is now back as `TwoMachinesReturnIT`.

```
LOGS=5 STORES=4 GATEWAYS=3 ROUTERS=3 MATCHERS=5 HEAP=512m AWAY=65 bin/lose-machines DIR wipe 2 "0-2 0-2 0-2 0-2 0-2" 0-2 \
  --shape market --scale 0.0005 --rate-scale 0.01 --surge 0 --settle 30 --measure 80
```
