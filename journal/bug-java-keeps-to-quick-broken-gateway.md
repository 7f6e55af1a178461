# The Java client sent every retry back to a gateway that was quick but broken

**Found by** a tester of the clients.

**How it showed.** A near gateway was cut from the store, and a sound one was 80 ms away. Every put failed after a minute.

**Cause.** A failure turned the client to the next gateway, and the rule for slow gateways turned it straight back. That rule knew only `/readyz`, which the near one answered well.

**Fix.** For 30 s after a failure, a gateway does not count as ready, so no call or stream leaves another for it. A failure still leads to it in its turn. To send only the next try elsewhere would have needed no time limit, but then every call would first wait 5 s for its 503.

**Cost.** After a 429 or 503 from its quick gateway, a client stays with a slow one for up to 30 s.

**Test.** `GatewayWaitsTest.nobodyIsSentBackToAQuickGatewayThatHasJustFailed`. `LookoutTest` used `leave` only to choose its first gateway, and now does that in another way.
