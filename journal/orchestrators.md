# Probes, and nodes that return on a new address

An orchestrator restarts a node on a new IP address, and goes on to the next once a probe passes. Only gateways had a probe, and a return on a new address took up to half a minute.

## The new address

Eight idle nodes had host names in one file (`-Djdk.net.hosts.file`), each with a loopback address of its own. One was ended, and started again once the cluster had missed it. The table has the seconds from that start
to `healthy`, on three cores of a busy machine: one run before, and two after.

| the node returns | log follower, before | after | matcher, before | after |
|---|--:|--:|--:|--:|
| on its old address | 3.0 | 2.9, 2.9 | 2.2 | 2.5, 2.6 |
| on a new one, and the old one refuses calls | 14.8 | 3.0, 3.1 | 22.5 | 3.1, 3.4 |
| the same, and its name meant nothing meanwhile | 23.1 | 3.3, 2.8 | 26.6 | 2.1, 3.0 |
| on a new one, and the old one is silent (a frozen process) | 30.9 | 3.0, 3.1 | 29.8 | 2.6, 2.6 |

Only the JVM's cache was suspected. Reading the code found three more causes. All four were mended together, so their gains were not timed apart.

1. The JVM keeps an answer for 30 s, and a failure for 10 s. Both are now 1 s. With no cache, each link to a dead node would ask the name server two or three times a second.
2. gRPC, under Ratis, has a cache of its own. It goes by a system property with the name of the JVM's security property.
3. A link to a silent address waited out its 5 s, where a machine that returns on that address resets it at once. A link that is overdue now has its name looked up again, and ends if that has another address.
4. Ratis only counts a request that times out, and keeps the channel. Followers already replaced their channels to a peer that had restarted, but the leader did not, since it "redials by itself". That holds only if the old
   address refuses. It now replaces them too, unless the peer is answering. The old channels are cut first, since Ratis would give each of the two 3 s.

The leader could have replaced them at every restart. But that would cut a working stream, perhaps to the only follower that is up.

A pod may start before its own name follows it. To listen on all addresses would not help, since nobody could call it yet. To exit brings the orchestrator's growing back-off, and always to wait would hide a
mistyped name. So waiting is an option, `--await-address`.

## What the probe asks

These were weighed, and only the last was built.

| ready means | what goes wrong |
|---|---|
| The `ready` of the node's status | A matcher is ready as soon as it has a plan, with no copy live. The next restart then takes the group's only one |
| The cluster is `healthy` | One node's trouble makes all unready. And the restarts that give a cluster zones or five log nodes would wait for the health that they are to bring |
| Caught up, or no log can be reached | It lets pods start in order. But a release that can reach nothing would be rolled over every node |
| All its copies are live, at all times | Every repair makes all the survivors unready |
| **Caught up and free of troubles; and once, all copies live and no caller unanswered** | Pods must start in parallel, and their names must be published before they are ready |

The callers matter because a node makes its own calls first. A matcher catches up while a gateway's name server still gives the old address, and the next restart would leave that gateway no copy.
The roster knows of such callers after 4 s. A node asks for it only until it is ready, since the roster is large.

A command as the probe would start a JVM every few seconds. A port by default could collide in existing cluster files. So a node has probes if it has an `http_port`.

## Not done

Nothing has run on Kubernetes. `OrchestratorIT` moves log nodes and matchers, but no other role. It has no time limits, so it would pass, slowly, with the old caches.
