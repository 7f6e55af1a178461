# Two processes under one name

## The problem

An operator who copies a command line and changes only the address gets two nodes of one name.
Each log node kept the last report under a name, whoever had sent it.

To see what that does, a second process was started under a live node's name, on an empty folder, for
30 s, once for each role. The cluster was `up --matchers 3` with groups of 150, on 12 shared cores, and
`check-promises --healthy --rate 200` ran throughout. `/v1/cluster` was read about ten times a second.

| Second process | Before | Now |
|---|---|---|
| log | The two swapped each other out of Raft, and each gave up its disk 6 times. Unhealthy in 131 of 289 readings | refused; 0 of 193 |
| planner, of the acting one | The address changed 6 times, and the plan 105 times | refused; the plan changed 4 times |
| matcher, router, gateway | The newcomer took the first one's place in the roster, and the cluster said "healthy" | refused; the address never changed |

No promise was broken in any of the ten runs. But with two log nodes of one name the log has no spare
node for much of the time, and in the other roles a working node is put aside without a word.

The wrong guess was that the name would flip twice a second. Both report at the same period, so
whichever comes later in the period is the one that is seen, for as long as neither drifts.

## Options

These were weighed on paper; only the last was built.

| Option | Against |
|---|---|
| Ask only at the start | Log nodes that are down cannot say, and a frozen node may wake after it was replaced. Both then run for good |
| Each log node keeps the first that it hears, and a node stops when two name another | They forget at a restart and may then pick the other. Each process can be outvoted once, and both stop |
| The address in the plan decides | It follows the roster, so it has the same race. A log node would need the log in order to start |
| The older process always wins | A frozen node that wakes would stop its replacement |
| Start nothing until a log node vouches for the name | Log nodes would wait for each other, and a gateway could not answer `/healthz` while the log is down |
| Every node watches the roster | 1,000 nodes would each fetch 1,000 statuses, again and again |
| Ask at the start, and give each process a rank that never changes | One more figure, and one short link to each log node at a start |

With fixed ranks, nobody has to remember or agree on anything: only the lower of two ever stops, so
both cannot, and any log node that hears both finds it. A process that saw the name's holder down, with
answers from two log nodes, ranks above that holder. Among the rest the earlier start wins; a wrong
clock can change which one that is, but not that it is exactly one. A restart on the same address
inherits the rank.

The rank travels as a figure, and a log node tells the loser by hanging up on it, so `presence` and
`roster` keep their versions. The loser then asks that log node through a new link, `names`. It asks only
if the link was young: otherwise a log node that had been frozen would wake to a handshake more from every
node.

A holder that counts as up may have been stopped a moment ago, which is how a move looks. So a node gives
up only on a report made after its first look, and otherwise asks again until the holder counts as down.

## What is left

- A second process that starts while no log node can tell runs until one of them hears both.
- A node that is silent for 2 s can lose its name. Nothing tells that from a move.
- If the log nodes have forgotten the old process when its replacement starts, an old process that is still running wins when it is heard again.
  That they forget the replacement [no longer matters](bug-replaced-node-wins.md).
- Two processes that give the same address, as after a change in DNS, are taken for one.
