# Valid use of alerts ended store nodes and gateways

**Found by** testers of the store, of limits and of alerts, with heaps of 128 and 256 MiB. In each case a node ended with `OutOfMemoryError`, and often the next copy did too.

| How it showed | Cause | Fix |
|---|---|---|
| Posts with 30 terms of each of 45,000 searches | A hit of 40 bytes for each term, held by each of a pass's three steps | Repeats are dropped whenever the candidates reach twice the searches. A hit is one reference, and only a pass's first step may hold many |
| One late reader, with a full index or 48 shards | Each shard had at least two passes of 11 MiB, whatever the heap | All shards share three to sixteen readings of the feed, and a pass's frames follow its share of the heap |
| One search, and posts of 16 KB | The sample had 960 posts of any size, each split into words and kept so | It is bounded by bytes, and a store node judges all with one set of arrays |
| Searches saved while the store was down | A charge ended once matchers and routers had counted it | It stands until the store nodes have. The charges of `alert_output_limit` lapsed in the same way |
| The loss of one of a host's two store nodes | The room was for the shards that a node had just then | It is for those that it would have after the loss of a node, a host or a zone |
| A restart with more searches than fit | The index was loaded whatever its size, and its queue of changes was bounded by count | Above two fifths of the heap a node gives up an index, and says so. Each shard counts from another holder, so the nodes give up different ones |
| Eight slow readers of 64 shards, on a gateway | A whole frame on any credit, parsed at once | Frames are cut at the credit, and parsed as the reader takes them. Past 1.5 MiB one is dropped, and asked for again |

A reader that stood still was also never ended once the log had overtaken it, since a line without credit asks nothing. It kept the cluster unhealthy. The gateway now ends it by the roster.

## The passes

These were weighed by argument, and only the last was built.

| Option | Verdict |
|---|---|
| So many passes for the node, taking turns | At 128 MiB that is one, for four shards. Live alerts would be seconds late |
| Close the reader of the feed when a small buffer is full | The log sends 4 MiB for each 100 KB that is used |
| A smaller window in the log's protocol | A tick may have 1.5 MiB, and each of 96 passes would still hold its own copy |
| **Shared readings, which keep a tick until all their passes are past it** | Chosen. It also reads and checks the feed once for all shards |

The price is that a slow pass can hold up the others of its reading. After 250 ms it is ended, and begins again on another.

## Admission

The planner could have refused a repair that does not fit. That would leave posts with too few copies for the sake of alerts, so it still looks only at disks.

**Cost in capacity.** None with up to three store nodes, since each has every shard. Six nodes on three hosts hold half of what they did, and six on six hosts two thirds with four shards, or five sixths with many.

**What is left.** A gateway that restarts forgets its charges. It refuses searches that alert while all store nodes are down, but gives out its share once more if they are only behind. The store's own limit then keeps the node alive.

**Tests.** `AlertHeapTest`, two in `AlertFinderTest`, `RoomGateTest.theStoresRoomIsGivenOutOnlyOnceWhileItIsDownLoadingOrBehind` and `AlertOutputTest.theRoomIsGivenOutOnlyOnceWhileTheStoreIsDown`.
