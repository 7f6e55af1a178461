# What the store and the filters cost a cluster that uses neither

## The question

Records, the engine, routing, delivery and the gateway's parser all changed for removals and filters, streams became chunked, and splitting a post takes up to a fifth longer. Each part was timed alone on a busy machine, where runs of
the engine differed by 40%. That could have hidden a real loss in the whole.

## The whole, with no store

`bin/nearwatch bench --post-rate 60000 --surge 300000 --surge-at 45 --settle 20 --measure 50`, on 32 AMD EPYC cores that ran nothing else. The builds took turns, with no warm-up. Every gate passed.

| build | p50, ms | p99, ms | max, ms | the nodes' CPU seconds |
|---|---|---|---|---|
| 0.3.0 | 76, 60, 63 | 320, 164, 179 | 546, 455, 350 | 329, 296, 299 |
| 5c4f8490 | 61, 58, 64 | 159, 138, 179 | 442, 229, 426 | 295, 282, 297 |

So no cost shows, and no gain either: three runs cannot settle a few percent. The bench's posts are plain words, which says nothing of listings.

## A cluster with a store is late when it is new

A mixed load of 3,000 writes a second, with edits, withdrawals, expiries and `existing`, was begun as soon as a new cluster with three stores was ready. All nodes and the load shared eight cores.
In three runs the worst freshness with no fault was 1.0, 1.6 and **2.6 s**, the last at 1.7 s into its run; p99 was 163 to 383 ms. On three or four crowded cores the first seconds were up to 5.6 s late.

The first guess was a backlog of fills, but none lasted. The lateness comes only at the start and shrinks with more cores, which points at the compiler warming up the new paths. No profile has shown that. Gateways rehearse their parser
before they say ready, and stores rehearse nothing, so that is the first thing to try.
