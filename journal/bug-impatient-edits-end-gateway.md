# Clients that hung up on their edits ended a gateway

**Found by** a tester of overload. Four clients sent batches that named five ids over and over, hung up after 0.3 s, and
sent them again.

**How it showed.** A gateway with 128 MiB ran out of heap within 20 s.

**Cause.** A closed connection gave its request's room back at once. But `Editor` went on with the batch, a round trip
for each repeat, for 5 s. The same held for any write that waited for a slow store.

**Fix.** A request keeps its room until the node has given its writes' outcomes. And `Editor` starts no further run for
a batch that nobody awaits, so that the room comes back soon.

**Cost.** A client that hangs up and resends can now get 429 for its own abandoned requests.

**Tests.** `OverloadTest.aWriteThatWaitsForTheLogKeepsItsRoomThoughItsSenderLeft` and
`EditorTest.aBatchThatNobodyAwaitsEndsAfterItsRun`.
