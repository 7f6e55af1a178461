# A gateway that had just started let posts overtake a subscribe

**Found by** a model testing the clients, by reading. Shown in the simulation.

**How it showed.** A restarted gateway got a batch of a subscribe and a post before it had heard how much room there was. It stored the post and refused the subscribe singly.
The clients retry such a subscribe on the side, so it would miss the post, with no full cluster and no group down.

**Cause.** Not knowing the room was handled like having none, where going ahead is right.

**Fix.** While it is starting, a gateway refuses a whole request that has a subscribe. The clients then keep their order, and try the next gateway.

**Test.** `StartingGatewayTest`, which failed first.

**Cost.** For about a second, posts that share a batch with a subscribe wait too, and so do retries of stored subscribes.

## The first fix missed a cold start

**Found by** a model testing the clients, on real processes. After a restart of the whole cluster, 323 of 1,195 posts were stored before their sender's earlier subscribe, with no error. So were 776 of 1,305 when only the gateway and the router restarted.

**Cause.** The fix still refused singly while the routers or matchers that would inform the gateway were down, so that posts would go on. But every cold start passes through that state.

**Fix.** A gateway that has never been informed refuses whole, whatever the reason. A limit of 30 s on that was considered, and would only have moved the bug to slower starts.

**Test.** `StartingGatewayTest`, with all routers and with all matchers down. Both cases failed first.

**Cost.** If a gateway starts while every router, or half of the groups, are down, a client's posts wait behind its subscribe until they are back, or it finds another gateway. Requests with no subscribe pass as before, and `/readyz` is unchanged.
