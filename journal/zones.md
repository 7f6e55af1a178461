# Zones

The planner knew only hosts. With three equal zones, nearly a third of the groups of a large cluster would have both copies in one. Room was kept for one host, and `healthy` said nothing of either.

## One notion, with two levels

| option | verdict |
|---|---|
| Tell operators to put the zone in `host` | No code. But shares of load and the check of clocks need real machines, and once a zone is down, two copies could meet on one |
| One label: the zone if there is one, or else the host | It has the second fault too. A shard's three copies in two zones are the usual case during an outage |
| Any depth of labels | Nobody has asked for a third level |
| **`Domain` has two kinds, and `Spread` holds one rule to each** | Chosen. It replaced the separate host logic of groups, shards and restores |

**Nodes with no zone.** The first idea made each a zone of its own. While a cluster is given zones, copies would then flee to nodes that turn out to be in the same zone, and move twice. To count only the zones that
are known is worse: all copies would go to the first two nodes that have one. So zones count for a role once all its nodes have one.

**Log nodes.** If most share a host, the log waits for another host before it acknowledges. That was not extended to zones. With two zones it would stop writes whenever the lone node restarts, to guard against the loss
of all a zone's disks. Such a cluster is unhealthy instead.

**Routers** needed no rule of placement. They are one pool, in which any stands in for any other.

**Storage.** A bit beside the role says that a zone follows. So old plans read as they are, and a plan with no zones has the bytes that it had.

## What the tests found

- **The repair of a silent zone was slow.** In `ZoneLossTest`, two cases with 80 groups or more were not repaired after 21 s. A frozen holder stays in the plan until its copy is replaced. The fetcher shunned it for 2 s, and
  then gave it all three slots again, for 3 s each. A source that has failed is now asked last. Over 18 losses, the repair then ended after 5.8 to 6.3 simulated seconds for a power cut, and 8.9 to 14.8 for a freeze or a partition. The first 5 s are the planner's patience.
  Each silent holder still costs a slot once, which will matter more in a zone of a hundred.
- **A repair could fill the store's disks**, as reading showed. The planner asked only whether a node was full already, and a lost zone adds half to every survivor at once. A full holder stops all posts. A node now gets only the shards that fit.
- **A matcher that was frozen or cut off may stop when it returns**, if the log has had an election and has trimmed its last tick. That bug was known, but was thought to need two partitions. The simulation
  keeps next to no feed, so it meets this in most such cases. It is not mended, and the test starts that matcher again, as a supervisor would.

## Waits on real processes

The cluster was `up --zones 3 --matchers 6 --routers 3 --gateways 3 --stores 0`. The load was `bench --faults --subscriptions 50000 --post-rate 1000 --churn 100 --watched 1500 --connections 30 --reads 100
--load-rate 10000 --load-post-rate 500 --settle 25 --measure 22`. Five seconds into the measurement, every node in the zone of the log's leader was killed or frozen, and stayed so.
All 17 nodes and the bench shared three cores of a busy machine, and the nodes used 2.6 to 2.7 of them. Every run passed the gate. These are the longest waits, in ms.

| fault | streams that kept their gateway | streams that reconnected | writes |
|---|--:|--:|--:|
| the aim | 2,000 | 3,000 | 1,000 |
| kill | 1,391 | 1,209 | **1,190** |
| kill | 1,577 | 1,390 | **1,246** |
| freeze | 1,239 | 2,000 | 876 |

Writes missed their aim after both kills. The cause was not found; an election on full cores is the guess. This is far from peak load, and has no store and no delay between the zones, so it says little of a full-size cluster.
