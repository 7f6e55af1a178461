# Dropping damaged retry keys drops sound ones too (open)

**Found by** a tester of the store.

**How it showed.** One frame of keys was damaged on all log nodes, and a later one on log-1 alone. `recover --drop-damaged-keys` on log-1 dropped both, so 20 more retries were stored twice. `status` named neither the file nor the remedy: they were only in the nodes' logs.

**Cause.** Mending gives up at the first shared hole and keeps nothing, and `LostKeys` blanks every hole of its own disk.

**Not tried.** Mending could keep what it has borrowed.

**Test.** `SharedDamageTest.thatDropsNoKeyWhichAnotherNodeCanRead` is expected to fail.
