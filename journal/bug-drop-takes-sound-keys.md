# Dropping damaged retry keys drops sound ones too

**Found by** a tester of the store.

**How it showed.** One frame of keys was damaged on all log nodes, and a later one on log-1 alone. `recover --drop-damaged-keys` on log-1 dropped both, so 20 more retries were stored twice. `status` named neither the file nor the remedy: they were only in the nodes' logs.

**Cause.** Mending gives up at the first shared hole and keeps nothing, and `LostKeys` blanks every hole of its own disk.

**Fix.** The command asks the running log nodes for each damaged frame. Where nobody has one, it asks where each node's next sound frame starts, since one hole may cover several frames. It changes nothing unless every node has answered,
or is named with `--without`.

The nodes' own mending could have kept what it borrows instead. But the command could then not tell whether that had happened, with all nodes up and since the latest damage.

**Tests.** `SharedDamageTest.thatDropsNoKeyWhichAnotherNodeCanRead` and `thatWaitsForANodeThatIsDownUnlessItIsGone`.

**Cost.** The command needs the network and `--keys`. Its new request, `NEXT`, is not answered by 0.4.0, so the other log nodes must run this release.
