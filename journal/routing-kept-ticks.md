# Kept ticks lie in a few large arrays

**Problem.** A router kept each routed tick as objects, up to a quarter of its heap. All of them survived every young collection and were copied, so routers paused for up to 145 ms, and every matcher waits for every router.

| option | |
|---|---|
| A ring of 4 MB | An earlier profile gave pauses of 33 ms at most, but a copy that is seconds behind has its ticks routed again |
| ZGC | In the same profile it cost 3% more cores and nearly twice the memory |
| Direct buffers | Not built. They would come on top of a heap that may take 65% of the machine, and could not give way to the table |
| **Arrays of a whole region of G1, used as a ring** | G1 never moves those, and they stay in the heap's accounts. The index is three arrays of numbers |

Keeping a tick costs two copies of it, after the waiting asks have been answered. A late ask costs one more, of the whole tick, whatever its share.
While the ring grows, the loop clears each new array, of up to 32 MB on a heap of 32 GB. That was not timed.

`bench --subscriptions 50000 --post-rate 30000 --reads 0 --watched 1000 --surge 0 --matchers 2 --stores 0 --settle 5 --measure 35`, heaps of 1,500 MB. One run each, on six cores that also ran tests, so every pause is inflated.

| the two routers | pauses | over 40 ms | their sum, ms | longest |
|---|--:|--:|--:|--:|
| objects | 44 | 18 | 1,295 | 80 |
| ring | 39 | 1 | 526 | 86 |

I do not know what the one long pause was. The outline still keeps five small objects for each of 32,768 ticks.

I had guessed that the streams in `Window.fill` and `RouteClient` make a small step dear. In a profile at 2,000 posts a second and ticks of 20 ms, all of `RouteClient` outside the step itself and narrowing was 7% of a matcher, so they stay.
