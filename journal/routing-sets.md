# Routing: boxes in time, idle matchers, and sets of routers

## The problem

The last run on [300 matchers](../docs/performance.md#forty-million-subscriptions) failed its gate just after loading, settled at a fan-out of 26, and used 31 cores
on matchers. Three causes lie between matchers and routers. What follows was written before [the next run](300-matchers-0.6.md), but for the last section.

## Boxes in time

A matcher sent its boxes to the router of the next tick. If the way takes over a tick, that router has finished, and the others waited for a timer of 200 ms.

| Option | Verdict |
|---|---|
| Flush to every router at each step | Twenty messages a tick from each of 300 matchers. Not built |
| A fixed lead of four ticks | Four messages a tick on any network, and too few on a slow one. Not built |
| Compare the tick's time of day with the clock | Hosts' clocks differ by more than a tick. Not built |
| Ask a router how far it is past the newest tick known here | Chosen. Two echoes a second, and one message a tick while they agree |

`RouterSetsTest` counts the ticks for which a newcomer draws far posts, with routers five ticks away, in the simulated network:

| Routers | Before | After |
|---|--:|--:|
| 2 | 6.9 | 6.0 |
| 20 | 21.0 | 6.0 |

## An idle matcher

The review of routers ran every 20 ms, beside other timers of 50 ms. It now runs every 50, and in between only while an ask waits or a router falls silent. An ask
alone no longer causes a message for each tick. Two real matchers with no store, 8 routers, 2 gateways, no TLS and 50 posts a second that match nothing, over 20 s from the
40th, on four cores of a crowded machine. Each figure is one run, of the loop's thread, by the kernel's counts:

| | Wake-ups a second | ms a second |
|---|--:|--:|
| Before | 138; 137 | 36.5; 38.0 |
| After | 102; 104 | 34.4; 34.4 |

The two changes were not timed apart. **So a quarter of the wake-ups went, and hardly any time.** The guess that waking is the cost was wrong here. In a profile of 131 samples with four routers, before asks were held back, timers hardly
showed: reading from sockets had 35%, sending 24%, the step 21% and `Window.fill` 10%. The compiler took another 25 to 30 ms a second, so much of that code was not yet optimized, and a longer run may differ.
What is left is for each tick. Only fewer ticks, or fewer matchers, would remove it.

## Sets

Every router applies every narrowing, at about 0.4 µs each. So `BoxPrice` allows a matcher 2,000 a second, and after a load boxes are stale just when circles shrink fastest.

| Option | A router has | Verdict |
|---|---|---|
| One pool | all groups | The default |
| Sets by matcher, with both copies of a group in one set | 1/n | Not built. The planner would need a rule for it, and a move between sets would take two steps |
| Sets by matcher, wherever the copies lie | (2 − 1/n)/n, or 36% with five | Built, as `router_sets`. Neither routers nor the planner changed |
| Sets by group | 1/n | Not built. A matcher would get n messages for each tick |

It rests on what was true already: any copy may be a source, and routers may disagree. Its costs are that most groups have two sources, that each set looks up every post, and that a
copy which moves to another set must send a summary. With a store, both sources would have asked for every fill, so the plan names one of them.

A lost router costs what it did, but its three neighbours take its turns, where nineteen did. A whole set that is lost costs a second, and the summaries. `RouterSetsTest` has those cases.
Three sets of two real routers passed an outside check of results and alerts, with a router killed, one paused, and all nodes restarted.

## The simulator

`bench placement` now prices the routers' work (`RouterLoad`), and boxes come later by their lag. A narrowing and a lookup cost what earlier runs of `bench routing` gave, 0.4 and 16 µs, or 5 µs in a fifth of the table. A delivery's 0.93 µs
is computed: it is what is left of 16 routers that managed 211,000 posts a second. With 300 matchers it loads about ten simulated seconds a minute on four busy cores, so it needs a large machine.

Three runs were begun side by side on 32 cores, with `--seed 83 --matchers 300 --subscriptions 40000000 --post-rate 60000 --load-rate 200000 --load-ramp 40 --load-post-rate 8000 --tick-millis 50`, and were cut off after 460 s.
The load ends at 0 s, and posts then rise at once. These are their last lines:

| `--router-sets`, `--box-millis` | At | Fan-out | Boxes a second | A router, cores |
|---|--:|--:|--:|--:|
| 1, 250 | −20 s | 149.5 | 762,000 | 0.44 |
| 1, 100 | 0 s | 149.4 | 737,000 | 0.43 |
| 5, 100 | 0 s | 147.9 | 1,518,000 | 0.36 |
| 5, 100 | 10 s | 105.1 | 2,399,000 | **1.05**, and 151 ms late |

So sets take twice the boxes for less of a router's time. But ten seconds after the load even they leave the routers over their limit, mostly for sending, and one pool was not simulated that far.
That shows no gain for the gate, and the failed run has not been reproduced. **Sets therefore stay off.** Next, run the first and the last to 120 s. If both fall behind, the remedy is fewer bytes for young subscriptions, and not less upkeep.

## Sets became the default

The simulations were never finished, and the simulator still does not reproduce the failed run. The choice was made by arithmetic. Just after a load nearly every post goes to every matcher, which is 2.7 GB a second, and a router had managed 87 MB.
More routers of one pool do not help, since each applies every box. With sets they do, so the real run had 28. It refused nothing, and its routers used 0.51 of a core each in the first 22 s. One pool of 28 was not run, so the sets' own part in that is unknown.

Two things changed with it. A hash alone would give the largest of eight sets about a quarter more matchers than the mean, so each set now has a quota. And a set of four in three zones would lose half of its routers with one zone, so there a set has six.

## Ten times the posts

| Limit | State |
|---|---|
| Checkpoints came every 8 million positions, which would be 13 s | Removed. The period grows with the matchers, since each replays a smaller part of the feed |
| Retry keys last 16 million positions, which would be 26 s | Stays. It is memory, at 34 bytes a position, and a late retry gets 412 and is not stored twice. The leader could widen the window by the rate, but it does not know the other nodes' heaps, and a new leader would narrow it again. Set `retry_window_positions` to 80 million |
| Anchors' counts halve every 2 million positions | Stays. It is a sample's size, which is as good at any rate |
| Routers' bytes | Steady fan-out falls as posts outgrow the churn. Each set must look up every post, at about 6 µs, so a set needs 8 routers or more. Give `router_sets` by hand |
| Each set reads the whole feed, 77 MB a second | Needs links of 10 Gbit/s, or routers that pass ticks on to the other sets |
| Frames to gateways grow with matchers times gateways | Send bare positions less often, and later through relays |
| With a store, each node reads the whole feed | Send each only its shards |

None of these was run at that rate.
