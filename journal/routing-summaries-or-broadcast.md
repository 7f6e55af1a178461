# Routing: summaries or broadcast

## The question

Summaries cost a router, and cost each matcher the work of keeping its boxes narrow. Broadcast costs neither, but every
matcher decodes every post and tries it on every group. Where do they cross?

## Both, measured

`BroadcastFleet` and `RoutedFleet` in `lab` start from the same snapshots of real engines and play the same ticks: 1 million
subscriptions split by area, aged by 1 million posts, one copy each, 60,000 posts and 2,500 + 2,500 changes a second.
Times are microseconds for each post, summed over all nodes. They leave out sockets, which flatters broadcast.

```
bin/nearwatch bench routing --post-rate 60000 --age-posts 1000000 --seconds 3 --broadcast --matchers 1,2,4,8,16
```

With ten groups to a matcher, which is what moving and splitting need:

| matchers | broadcast µs | summaries µs (routers + matchers) | broadcast bytes | summaries bytes | matchers reached |
|--:|--:|--:|--:|--:|--:|
| 1 | 14.5 | 4.8 + 22.1 | 133 | 138 | 1.00 |
| 2 | 27.9 | 12.8 + 19.6 | 266 | 225 | 1.65 |
| 4 | 38.3 | 5.3 + 17.5 | 532 | 340 | 2.50 |
| 8 | 61.2 | 5.9 + 16.8 | 1,063 | 466 | 3.43 |
| 16 | 91.0 | 4.7 + 14.0 | 2,127 | 602 | 4.43 |

With `--groups-per-matcher 1`, broadcast's best case:

| matchers | broadcast µs | summaries µs | broadcast bytes | summaries bytes | matchers reached |
|--:|--:|--:|--:|--:|--:|
| 2 | 10.0 | 3.3 + 24.5 | 266 | 229 | 1.71 |
| 4 | 14.2 | 4.9 + 37.2 | 532 | 361 | 2.70 |
| 8 | 17.4 | 3.8 + 18.3 | 1,063 | 526 | 3.92 |
| 16 | 18.6 | 4.7 + 20.6 | 2,127 | 656 | 4.88 |
| 64 | 60.4 | 8.3 + 23.3 | 8,508 | 935 | 6.92 |

One run each, on a 32-core AMD EPYC VM shared with other work at a load of 35 to 55. Times vary by up to 2x (the router's
12.8 was 6.7 in an earlier run); the counts do not depend on the load.

## The choice

Summaries, always. The two cross at roughly 20 to 40 groups in the cluster, however those are laid out: between 2 and 4 matchers
in the first table, and between 16 and 64 in the second. Past that broadcast grows with the groups and summaries stay flat.
Below it summaries waste 5 to 28 µs a post, which is under a tenth of a core at 3,000 posts a second, and not worth a second mode.

## A wrong guess

I expected matchers never to be slower with summaries, since they get fewer posts. With few large groups they are: 24.5 µs
against 10.0 for the same insertions. What they do in addition is to work out boxes again, for every term of each subscription
that comes or goes, and a busy term's list is long in a large group. I did not profile it. Letting a departure pass without
a new box, unless it empties the term, is the thing to try.
