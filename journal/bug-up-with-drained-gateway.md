# `up` never said `ready` if a gateway had been left drained

**Found by** a model testing the operator's tools.

**How it showed.** Drain a gateway, stop the cluster and run `up` again. The cluster serves, but `up` prints "still waiting: this gateway is drained" for ever.

**Cause.** `up` waited for each gateway's `/readyz` and then for `healthy`. The first tells a load balancer where to send requests, and a drain is meant to fail it.

**Fix.** `up` waits for `healthy` alone. That already needs every gateway to have a leader, a plan and the figures of room, which is all else that `/readyz` asks.

**Test.** `RollingRestartIT.upSaysReadyThoughAGatewayWasLeftDrained`.

**Cost.** None.
