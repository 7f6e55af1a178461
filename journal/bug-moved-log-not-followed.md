# A log node at another's old address was taken for that one

Found by a model testing the operator's procedures.

**How it showed.** log-3 moved to a new host, and log-1 to the one that log-3 had left. Once log-3 led, a gateway that had kept running answered 503 to every write and default read, with all nodes up.

**Cause.** The link for log-3 dialled the old address, reached log-1, and stayed there. Nothing checked who answered, and `LogAddresses` redirected only new links.

The finder suspected that one node could also count twice. It could, at the start gate: a log node that started on an old cluster file took log-1's answer for log-3's too, and started while log-3 was down.
That was shown on real processes. With an old disk it could have lost acknowledged writes; that was not tried. By reading, two witnesses that are one node acknowledge nothing more than one does, since one is enough and Raft
still needs two peers. The exception was the wait for the only log node on another host, which the wrong node could satisfy.

A detour named its target by the address in the writer's file, so a log node with a newer file refused it.

**Fix.** A log node says its name when it accepts a link. `LogAddresses` fails a link that another listed log node answers, before the caller hears that it opened, and notes where that node is.
All of a node's links to log nodes pass there, except Ratis's own, which name their peer. A detour gives its target by name.

| Option | Why it lost |
|---|---|
| Close a node's links when its new address is learnt | While that node is down nothing is learnt, and the gate keeps an answer that it has already taken |
| Refuse the wrong node, and learn nothing from it | If all three change places, a running node reaches none |
| A detour gives the present address | The two ends may not have learnt the same yet |

**Tests.** `MovedLogTest` and `MovedDetourTest`. On real processes: the first case, the start gate, and all three changing places.

**Cost.** The name in a link's greeting, and `feed-detour` 2.

**Left.** By reading: calls are redirected by address. A node of another role that takes a moved log node's host and port is not reached by nodes that still run on the old file.
