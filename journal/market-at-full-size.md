# `market` at full size

## The question

**Does a cluster with a store hold 100 million live posts and 40 million subscriptions, and on how many cores?** No cluster with a store has run on several machines, and the store's sizing is only computed.
Three copies take about 150 GB of disk and as much page cache, and the matchers 60 GB of heap, so one machine of 32 cores and 128 GB holds a tenth.
What a tenth cannot show is the cost of a search over ten times the segments, of merges and checkpoints of that size, and of posts that have left the page cache.

The smallest cluster that the sizing allows has 12 store nodes of 4 cores, 8 machines of 4 with three matchers each, 6 gateways of 3, 4 routers of 2, 3 log nodes of 3, and 6 load machines of 4.
