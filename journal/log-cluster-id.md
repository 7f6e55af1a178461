# A log node on another cluster's disk

## The problem

Every cluster numbers its terms, entries and first peers alike, and the start gate compared only those. We saw the gap by reading,
after mending the same one in matchers, and at first only wrote a warning into the manual.

Then we tried it. A cluster was restarted three times and given 1,200 posts; a second one, on the same addresses, 100. `log-0` of
the second was started on its namesake's folder.

- **Alone at the gate, it served all 1,200 foreign records** to a reader of the second cluster. We had thought only of Raft, and
  this was worse: a router would have passed them on before any election. A check in the gate alone would have left it.
- With the others started, no node was ready within 90 s. We did not see the acknowledged writes overwritten, which we had
  predicted, and did not look further: one wrong answer was enough.

## What names a cluster

These were argued and not built, since they differ in safety and not in speed.

| option | why not, or why |
|---|---|
| The seal key's digest, as matchers use | The key is in the first entry, so a disk has a log before it has a name: until its first checkpoint, and whenever that is damaged. Trusting such a disk leaves the hole. Emptying it can lose a write that only it and one old disk had |
| A name in the cluster file | People copy that file, and staging would be called what production is |
| The id inside each Raft peer's id | No new format, and Ratis's port would refuse strangers too. But a running cluster could get one only by replacing all its peers |
| **An id that the founders agree on before Ratis starts** | Chosen. It is in `raft.peer`, so no disk has an entry and no id, and damage to it makes the disk count as empty |

Founding already had a round in which all three wait for each other. Each now draws an id or takes the least that it has heard,
and starts when all three show the same. No node has to be first.

A disk of 0.1.0 has no id, so it takes the seal key's digest, which its cluster's nodes all come to by themselves. For those
disks alone the first row's gap remains, until they start on this release with a sound checkpoint.

## What a mismatch does

Nobody starts Ratis and no disk is emptied. Two against one was tempting, with the odd disk wiped and refilled, as an old one is.
But the odd one may be the only disk that the operator wants, so it stops with a message instead, and the others wait as they do
for any absent node.

The feed is now withheld from readers and from copying nodes until the gate has passed. That costs a little: a log node that
waits for a dead one used to let a matcher catch up from its disk meanwhile.

## The other nodes

All three folders can change at once, most likely when someone starts afresh and forgets a machine. A running gateway or matcher
then kept its old plan, since the new one's version was lower, and would have followed the new feed once it passed the old position.
The plan's keep-alive now carries the seal key, and a node that sees another stops.

## No new link version

Both links gained a last field. Raising their versions would have stopped an upgrade in turn, since a restarted log node needs an answer from
both others, and speaking two versions in both directions is more code than the feature. Old readers skip the field, and new ones take
its absence for "unknown".

## A test that was wrong

`SenderTest` failed once beside this change, on a loaded machine. It held one gRPC channel and waited for it to open, but a node
replaces that channel when it first hears that the other has started. In 25 starts under load the held channel ended shut 5 times
before the change and 4 times after it, and the node's present channel was open all 50 times. The test now looks at the present one.
