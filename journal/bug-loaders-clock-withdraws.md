# A load on a machine with a fast clock withdrew listings early

**Found by** a tester of clocks.

**How it showed.** With its clock two hours fast, `post --replace` withdrew the 20 listings that had an hour left, and exited with 0.

**Cause.** It withdrew a row whose `expires_at` had passed by that one clock.

**Fix.** A row has expired only if the gateway's `Nearwatch-Time` has passed it too. The gateway is asked once, and only if some row has expired by the machine's own clock.
Putting every row and leaving expiry to the cluster would need no clock, but a cluster of 0.4.0 alerts for each expired row each night.

**Test.** `LoadPlanTest.aRowHasExpiredOnlyIfBothClocksSaySo`.

**Cost.** A proxy must pass `/healthz` on, or such a load fails before its first write, and says why.
