# Routes that lag: five causes, of which I had guessed one

The first run of the full load ended with routes that never caught up ([full-load.md](full-load.md)). I
blamed the scan of the whole table in every pass. That was one cause. The other four showed only when
the same overload was run again, with a profile and each node's rates every 10 s.

The rig for the first three was one shared 32-core machine: 10 million subscriptions on 8 matchers
and 2 routers, so that each matcher and router had what it has at full size. Posts rose from 6,000 or
12,000 a second to 60,000 just after loading. The last two showed on the rented machines.

## 1. A pass paid for routes that it did not carry

| option | verdict |
|---|---|
| Send a lagging route every post, and let its engine filter | not built: cheap for one route, but 80 routes times 60,000 probes is over two cores |
| Always route live, and queue a slow matcher's picks | not built: its newcomers would stay unsettled, so the matcher that lags would be sent the most |
| Keep a parent's route for its heirs | not built: mends splits alone |
| Several **shelves** of boxes, and scan those of the routes that move | chosen |

The table alone, with the summaries of 300 real groups (12 million subscriptions, aged by 3 million
posts, 11.9 million boxes). Each cell is three rounds of 300,000 posts, in µs a post:

| routes that move | on the shelf of all 300 | on a shelf of their own |
|--:|--:|--:|
| 1 | 1.66 to 1.69 | 0.37 to 0.50 |
| 10 | 1.66 to 1.67 | 0.65 to 0.71 |
| 40 | 1.81 to 1.83 | 0.93 to 0.95 |
| 300 | 1.86 to 1.93 | |

So the gain is two to four times, and the whole scan was under 2 µs where real routers spent 3 to 8.
That gap should have told me that there was more. With shelves alone the rig still did not recover.

I first gave each matcher a shelf. With six to twelve matchers on an overloaded router, a live pass
then looked up every word on up to 14 shelves. Now three side shelves are dealt in turn. That number
is reasoned from the table above, and was not tuned.

## 2. Newcomers cost as much as the scan

A lagging route settles no newcomer, so all 16,384 places for followed keywords were taken. Each post
chased two pointers for each keyword of its words, only to learn that the route was not in this pass:
29% of the router's samples. `Followed` keeps route, place and bound in one array, and that work fell to 14%.
In a bulk load it is still a router's largest cost, at 28%.

## 3. Matchers blamed their routers

An overloaded matcher reads its ticks late. It found its router slow, found another ahead, and sent
90 summaries there: one router had 478 routes and the other 270. Now only a matcher whose own loop is
punctual may judge a router.

The same rule made a herd at 240,000 posts a second. One slow relay makes its whole branch late, and
all of that branch's matchers moved within a second, to the few routers that were well: 319 routes on
one, against a mean of 70. Where groups have a second copy nobody is waiting for this one, so each
matcher now bears a slow router for 5 to 30 s. A silent router is still left after 600 ms.

## 4. One live route held back ninety

Catching up was limited to an eighth of the window and to short steps, "so that live routes wait
little". One copy that had just moved in was live, and the matcher's other 90 got the eighth. They
gained 12,000 to 36,000 positions a second with router and matcher a third idle. Both limits now go
by the number of routes on each side.

With 1 to 4, and the churn scaled to the rig, it was healthy 25 s after the rise in posts.

## 5. A busy matcher starved the heirs of a split

In a bulk load on real machines, two to six routes stayed 1 to 2 million positions behind for a
minute, and the gateways held the load to 30,000 a second for their sake. A matcher that is never
idle always has more outstanding than the share for catching up. Its live step also took 32 ticks, as
many as a catch-up step may. Now each tick for the front routes earns the others three, at both ends.

My first test of that passed on the old code too, because a simulated matcher takes no time.
`BusyMatcherTest` plays the matcher by hand, and fails on the old code.

It did not shorten the load: 566 s after, 561 s before. Other changes came between the two, and the
routers were now the busier end, so the two runs do not isolate it.

## The scan itself

On rented machines a router with 100 routes spent 47% of its time waiting for the map and the lists.
It now loads the map's slots, the lists' heads and their lines in three separate loops. Twelve machines
each ran old and new alternately, twice, with the caches flushed between ticks. Means, in µs a post:

| | before | slots only | and 40 lines (kept) |
|---|--:|--:|--:|
| 100 routes | 2.03 (1.39 to 3.70) | 2.08 | 1.75 (1.21 to 2.90) |
| 300 routes | 3.07 (2.20 to 4.08) | 3.04 | 3.05 |

That is 14% for small tables and nothing for large ones, and less than the spread between machines.
It also used to read ahead for subscribes, whose lists it does not scan.

## A failed router's matchers chose a slow one

At full load, streams fell 4 s behind when a router was cut off while another was still slow from its restart
([large-runs.md](large-runs.md)). The guess was that the groups' other copies were stale, and that bearing a slow router made it
last. The simulation has no cold code, so a delay of 3 s from the log stood in for it. Three routers, two copies, four seeds and
every pair of routers; the worst lag of a stream of all subscriptions in the 20 s after the cut:

| | worst, ms | runs over 2 s, of 24 |
|---|--:|--:|
| a router cut off | 100 | 0 |
| a router slow | 60 | 0 |
| both | 8,860 | 6 |
| both, passing over a router that is behind | 1,780 | 0 |

So stale second copies were half of it. The other half was that the cut-off router's matchers waited for the first router that
spoke, even the slow one, and then bore it for 5 to 30 s, while the third was well. They now try all the others first.

| option | verdict |
|---|---|
| Return to a restarted router only once it is warm | Not built. A router warms up by carrying routes, and one can be slow for other reasons. |
| Bear a slow router for less time | Not built. That brings back the herd of section 3. |
| **Pass over a router that is behind the one that failed** | Chosen. It changes only where matchers go that must move anyway. |

If no other router is well, the slow one is reached later, by up to a second for each silent router. The large run kept no record of
which router each matcher used, so this is a cause that gives its symptom, and not shown to be its cause. It was not run again.
