# A gateway that had just started let posts overtake a subscribe

**Found by** a model testing the clients, by reading. Shown in the simulation.

**How it showed.** A restarted gateway got a batch of a subscribe and a post before it had heard how much room there was. It stored the post and refused the subscribe singly.
The clients retry such a subscribe on the side, so it would miss the post, with no full cluster and no group down.

**Cause.** Not knowing the room was handled like having none, where going ahead is right.

**Fix.** While it is starting, a gateway refuses a whole request that has a subscribe. The clients then keep their order, and try the next gateway.

**Test.** `StartingGatewayTest`, which failed first.

**Cost.** For about a second, posts that share a batch with a subscribe wait too, and so do retries of stored subscribes. If the matchers or routers that would tell it are down, it refuses singly as before, so that posts go on.
