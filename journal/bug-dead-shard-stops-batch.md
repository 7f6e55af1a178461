# An edit to a dead shard fails the later lines of its batch

**Found by** a tester of the store, who stopped all store nodes, and sent a withdrawal, a `POST` and an unsubscribe in
one batch.

**How it showed.** All three got 503, though the last two are stored when sent alone. The manual said that a line fails
"and the others go ahead".

**Cause.** It is meant. Two promises meet here: other lines go ahead, and the clients' writes keep their order.

**Why both cannot hold.** A line that gets 503 is sent again. If a later line has been stored meanwhile, it stands first
for good. That changes results: a subscribe that overtakes a put is shown a post from before it, an unsubscribe ends a
subscription that was to see it, and a `POST` wins a tie that it should lose. Failing only the lines of the same id or
shard has all three faults. The gateway cannot wait for the shard either, which may be down for hours.

Keeping the order only for requests with a fence would serve today's clients. But those of 0.4.0 send none, and rely on
the order.

**What changed.** The order stays, and the code is as it was. The manual now says which failures stop a batch, and that
lines which need not wait go in another.

**Test.** `EditorTest.nothingPassesAWriteWhoseShardIsSilent` pins the order.
