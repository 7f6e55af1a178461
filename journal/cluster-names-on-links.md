# A cluster's name on every link

A link named only its service, so whoever had a dead node's address was believed.

| what names a cluster | verdict |
|---|---|
| The id in `raft.peer` | It is drawn when a backup is taken, so two restores of one backup share it |
| A number that `restore` draws | Each machine restores by itself, and would draw its own |
| The secret for ids | A restore must keep it |
| **The secret, and where the last restore leapt to** | Kept. The log's first entry decides it for all nodes, and it is stored with the secret |

Routers follow no plan, and a node must know its name before it hears anything else. So it takes the name from the greeting of the first log node that
has passed the gate. Waiting for two would shut out a log that has gone on alone. A node that took a stranger's name stops as soon as it has met two
of its own log nodes.

A link that was opened before one end knew its cluster is closed once it does, before anything more is sent or read. That costs one redial at the
start of a whole cluster, and nine bytes in each greeting. The simulated network has one cluster, and does none of this.

Ratis's client has no place for a header. So a restored log's first peers take their ids from the backup's `raft.seed`, and `PortGuard` turns away what
is meant for another peer. That does not part two restores of one backup. Mixing the log nodes' addresses in would, but one address that is mended
between two nodes' first starts would then split the log. So [the nodes draw an id at the gate](bug-restores-share-peers.md).
