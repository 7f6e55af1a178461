# How many spares, and when to trim

**Eager** trimming drops a list's last entry whenever a post enters a full one. **Lazy** lets the list fill, and then cuts it back to half its spares. The trial of that was five lines at the end of `Reaches.insert`, which call `setReach`.

`bench engine --trials removals --no-rivals --scale 0.1 --rounds 25 --tick-posts 100 --seed 4 --spare-scale S`, once each on a busy machine. The counts are exact, and the rates good to about 15%. A list has at most 32 places.

| spares, times 2√k + 4 | bytes each | candidates a post | fills a post | thousand posts/s |
|---|--:|--:|--:|--:|
| 0.4 | 502 | 65 | 2.07 | 29 |
| 0.6 | 533 | 52 | 0.91 | 38 |
| 0.8 | 567 | 49 | 0.52 | 44 |
| **1** | 599 | 49 | 0.34 | 48 |
| 1.3 | 638 | 50 | 0.20 | 40 |
| 2 | 705 | 55 | 0.09 | 47 |
| lazy, with the room of 1 | 599 | 54 | 0.72 | 40 |
| lazy, with the room of 2 | 705 | 54 | 0.25 | 44 |

**Eager stays.** For the same room, lazy needs two to three times the fills, and saves no time. I expected fewer spares to spare the engine work. They add to it, since each widen doubles a radius.

**The number stays too.** Here the whole stock turns over under subscriptions that never end. In `market` most fills are for newcomers with `existing`, which no spare saves, and `catalogue` made 7 a second. Both are short of matchers' time, of which more spares take more.
Where subscriptions far outlive posts, twice the spares would cut fills to a quarter for 18% more heap.

**The rival** has no spares, and asks a Lucene index of the live posts whenever a result loses one. At a million subscriptions and a million posts it took 60 posts a second, and the engine 39,600 (seed 7, one run). The engine's figure leaves out its 0.3 fills a post.
At the store's 0.4 ms each they would bring it to about 6,900, which is still over 100 times the rival.
