# A node that is up, but takes no calls

## The problem

A node counts as up because it reports to the log nodes, and a copy counts as live because its matcher says so. Both are calls that the node *makes*.
Nothing checked the calls that it *takes*. A matcher with a DNS name, on a machine whose hosts file gave that name 127.0.1.1 as Debian's does, listened
where nobody called it. `healthy` was true, since each gateway was served by the other holder. When that one died no read worked, while `problems` said
that the groups "can be read".

The kind is wider than the report. A firewall does the same, and so does a router that no matcher reaches, a matcher that the planner cannot ask for its load,
or a log node that a gateway reaches only by a detour. Each halves some redundancy in silence.

## Options

These were weighed by reading, and only the last was built.

| Option | Why not |
|---|---|
| Count only the copies that are on offer to the gateway that answers | `Redundancy` already had those offers, so it is two lines. But another gateway's trouble stays hidden, and so do routers and any later role |
| Each role adds a trouble for the links that it needs | One rule in each of five roles. The role must also know that the peer is up, or every crash is reported twice. Filtering by that at the sender makes `healthy` flap when a node returns: true at once, and then false for the report that is still on its way |
| Log nodes call each node back | It tests a path that nobody uses, and not those that matter |
| Listen on all interfaces | It cures the hosts file alone, and opens ports on networks that the operator did not name |
| **The network reports the addresses that it calls in vain, and the reader of the roster matches them to nodes that are up** | Chosen |

`Calls` sits under every `connect` of a node's main loop, so no role has code for it. An address is unanswered once it has been called in every second
and no link there has heard anything for more than three. It counts pulses and not time, so a node's own stall blames nobody. A crash needs no special case:
the address belongs to no node that is up. A node that returns stays out of reach until each caller has said otherwise, which is what `healthy` should mean.

`problems` names the node, its address and its callers. It says that a group cannot be read at a gateway if that gateway reaches none of its live holders.
A node that is out of reach cannot stand in for one that is drained.

## The cause

A node now refuses a name that means loopback on its machine, if any node of its cluster file is off loopback. My first rule was "loopback, while another node is not".
That would have refused a working cluster on one machine whose log nodes have the machine's address and whose matchers have 127.0.0.1. So an address that is *spelled*
as loopback is taken at its word. A name with no address gave "cannot listen on NAME: null", since Netty's exception has no message, and now gives its cause.

## What is left

- The planner did not move copies off a matcher that gateways cannot reach. [It does now](bug-copies-stay-out-of-reach.md).
- Nobody calls a gateway or a planner, so only the check at the start covers them. Ratis dials Raft's own ports, so those have [a check of their own](bug-cut-followers-are-healthy.md).
