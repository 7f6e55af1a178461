# `market` at full size

## The question

**Does a cluster with a store hold 100 million live posts and 40 million subscriptions, and on how many cores?** No cluster with a store has run on several machines, and the store's sizing is only computed.
Three copies take about 150 GB of disk and as much page cache, and the matchers 60 GB of heap, so one machine of 32 cores and 128 GB holds a tenth.
What a tenth cannot show is the cost of a search over ten times the segments, of merges and checkpoints of that size, and of posts that have left the page cache.

The smallest cluster that the sizing allows has 12 store nodes of 4 cores, 8 machines of 4 with three matchers each, 6 gateways of 3, 4 routers of 2, 3 log nodes of 3, and 6 load machines of 4.

## Two false starts

**Eight machines had too little disk.** Subscribes were refused at 26 million, since room is kept for the 2.6 KB that a copy will take once it has aged. I had sized the matchers by heap and cores. Six more machines were added, and each of the 14 got two matchers.
Then I put the new matchers at the wrong addresses, and lost a second load. The cluster was `healthy` without them, since a node is not a member until it has been seen.

The full cluster showed a bug. With every matcher at 86% of its room, the planner moved the same groups round, several times a minute. Room follows the free disk space, which wavers, and the score is steep there.
A nearly full receiver now counts as 3% fuller. On twelve make-believe matchers that took the moves in 100 s from about 75 to 1 (`BalanceTest`).

## A second question

Once it is loaded, the same cluster can say **what a lost machine costs with a store of this size**: a matchers' machine in the middle of a surge, and then a store node, which must open 25 million posts again.
