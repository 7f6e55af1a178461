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

## The run

It had commit c1ac6ccd and seed 73, which nothing was tuned to (`reports/market-0.4-full`). **The gate passed, with a p99 of 1,062 ms on 35.7 cores.** The aims were 150 ms and 30. Four more matchers joined during the load, at 86% of the room.

- **The store is not the limit.** Its three copies took 6.8 cores, and there were 1,720 fills a second where the design had counted on 5,200. Reading the feed, merges and searches each took about a quarter of a store node.
- **The matchers are.** They took 20 cores, against 7.3 with no store, and were 63% busy on average, so the surge queued. Their profile was lost. The planner expected about 0.3 of a core of matching on each while loading.
- **Routers** spent half their time writing and sending 450 MB a second, and a third routing.
- **The first posts were the worst moment.** The bench loads 31 million subscriptions before any post, and filling their results held the posts to a tenth of their rate for a minute, with waits of up to 64 s.

`catalogue` was not run at full size, since its stock alone takes 55 minutes to load.

## A second question

Once it is loaded, the same cluster can say **what a lost machine costs with a store of this size**: a matchers' machine in the middle of a surge, and then a store node, which must open 25 million posts again.

It was not answered: I missed the moment for the faults, and the run went by without any. It added a million young subscriptions, 900,000 of them watched, while the first run's stock went on expiring.
From its first second, some stream got no `progress` until the posts stopped 190 s later, and `healthy` was false. Ten minutes on, 960,000 fills were queued, at 11,000 a second. Its reports were too large for the copy that I made, and were lost, so its results were never checked.

I guessed at one starved fill, but `problems` would have named that throughout. Two stalls in delivery fit better, and both are open (`RemovalsTest`). A stream waits 200 ms for a held watch and then runs ahead, so brief waits that overlap put `progress` off for as long as they come.
With a removal every 150 ms, fetches of 100, 400 and 900 ms gave gaps of 0.3, 2.7 and 12.4 s. A patience of 1,300 ms cut the last to 2.9 s, but only moves the threshold. And a backlog of fetches shuts out new streams, since resuming watches always go first.
