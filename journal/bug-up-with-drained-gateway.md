# `up` never said `ready` beside a drained gateway or an absent node

**Found by** a model testing the operator's tools.

**How it showed.** Drain a gateway, stop the cluster and run `up` again. The cluster serves, but `up` prints "still waiting: this gateway is drained" for ever.

**Cause.** `up` waited for each gateway's `/readyz` and then for `healthy`. The first tells a load balancer where to send requests, and a drain is meant to fail it.

**Fix.** `up` waits for `healthy` alone. That already needs every gateway to have a leader, a plan and the figures of room, which is all else that `/readyz` asks.

A second model then showed the same hang when a node that had joined by its own options is not running, since the cluster is then not healthy. `up` now also says `ready` when every node is ready but for
such ones that are down. It still waits, and says why, while a group is lost.

**Test.** `RollingRestartIT.upSaysReadyThoughAGatewayIsDrainedAndANodeThatJoinedIsAway`. The model's script failed before the fix; the test was not run without it.

**Left.** By the code, `up` on loopback trusts only the cluster's authority, so it also waits for ever if the API has a certificate from another.

**Cost.** None.
