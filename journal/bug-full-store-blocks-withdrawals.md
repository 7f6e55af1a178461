# A client could not withdraw posts from a full store

**Found by** a tester of the clients. With puts and withdrawals in turn, 39 of 40 sold listings stayed live, though `status` advised withdrawing posts.

**Cause.** The gateway refuses a whole batch that has a post, and the clients let only unsubscribes overtake refused writes.

**Fix.** Withdrawals overtake too, but never a write to their own post. So the Kafka sink writes the tombstones of its present poll. Later polls [needed more](bug-kafka-full-store.md).

**Cost.** After two refusals for want of room, a withdrawal may be stored before earlier writes to other posts.

**Test.** "a withdrawal goes ahead of refused writes", in `both-clients.txt`.
