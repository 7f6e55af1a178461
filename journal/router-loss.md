# A router that is lost, and one that returns

## The problem

On six machines, every loss of a router held streams for 1.0 to 1.5 s. With the log's leader on the same machine it was 2.1 s, with a one-way cut up to 2.8 s, and just
after a router's restart 2.7 to 4.0 s. Copies are meant to have different routers, so a router's loss should have cost next to nothing.

## Method

```sh
LAYOUT=mixed CORES=3 bin/host-faults DIR lose_router freeze_third_leading deafen_third
```

That is [six hosts in network namespaces](host-faults.md), with nine matchers and two routers, as on the six machines. The third host has a log node, a router and a matcher.
I read `/v1/cluster` four times a second beside it. The first runs were on a machine that lost a quarter of its time to other tenants, which made each weakness plain.

## What that showed

1. **Copies did share routers.** Five matchers against four costs the four 12.5% more work, and the planner paid at most 10%. So it did not part them at all.
2. **A host's own matchers read from the other router.** Losing the host then took one copy of a group and the feed of the other, even where routers were parted.
3. **A fail-over took 1.9 s to its first result:** 0.6 s of silence, 0.2 s of proof, and 1 s of summaries. Those took half a second of the router's loop, nearly all in cache misses.
4. **The return was the worst part, at 6.6 and 7.0 s.** "One route at a time" meant one every 25 ms, caught up or not. A cold router got 230 routes in 2 s. A pass over the feed
   cost it 40% of a core, so 88 of them stayed behind for over ten seconds, with both copies of some groups among them.

## Options

| option | verdict |
|---|---|
| Pay up to 20% for separate routers, always | No. With seven busy matchers that is 17% more on the busiest before any noise. |
| **Pay 20% while the matchers are at ease** | Kept. Equal work buys nothing at a quarter of a core. With one threshold, a load that wavered round it moved four copies at each swing, so there are two. |
| **Give a matcher its own host's router** | Kept. It applies as matchers join or change routers; a standing plan is not rewired. |
| **Begin the trial after 300 ms of silence** | Kept. The switch comes at 600 ms in place of 800. |
| Switch sooner than that | Not built. A router is silent for about 350 ms whenever its log node is lost, and all its matchers would leave. |
| **Fetch a summary's terms ahead** | Kept. In one profile each, summaries took 128 samples for 184 routes before and 39 for 124 after, on a machine that was by then quieter. Narrowings did not gain. |
| **Move a route only when the last has caught up** | Kept. A return takes about 3 s in place of 2, and the cold router's routes stayed within 0.2 s. |
| Keep a route on both routers until the new one has caught up | Not built. Narrowings drained to one link would be missing from the other, whose stamps would then be false. |
| Fail over first the routes whose other copy is lost too | Not built. It would spare half of the summaries at best, and parting the copies spares all. |

## Figures

Three alternating runs of each build on a quiet machine of 32 cores, at 1 million subscriptions and 20,000 posts a second. The worst freshness during the fault, in ms.
In one run of each build, steering the log's leader used up the load's time, which cost the figures marked –.

| fault | before | after |
|---|--:|--:|
| a router and two matchers lose power | 1,492, 1,416, 1,401 | 255, 160, 153 |
| the log's leader, a router and a matcher are frozen | 1,791, –, 1,554 | 488, 558, 466 |
| that host hears nothing | 1,277, –, 1,209 | –, 162, 465 |
| moves in the run | 49, 18, 18 | 155, 101, 80 |

The price is the moves: a repair after a lost host may not be able to keep routers apart, and they are parted again when it returns. On this quiet machine the old return cost
under 0.2 s, so its cure shows only on slow ones. Nearly all of the gain here is from parting the copies. Busy matchers, or three or five of them on two routers, still share routers and wait for the fail-over.

On six machines afterwards (`six-machines-9`), a router's machine cost 521 ms when it lost power, 1,012 ms frozen with the log's leader, and 778 and 960 ms cut off one way.

## Wrong guesses

- **That the planner's death caused the 2.7 s.** It followed a router's restart by ten seconds, and alone it costs 212 ms.
- **That a route has caught up when its new router has nothing more for it.** A router that trails the old one by 100 ms owes a fresh route nothing, so all would have moved at once. A test with a router that takes no summaries caught it.

## Found on the way: a matcher full of cold groups

The new wiring only reordered the matchers of one balance test, and it failed at 1.32 times the mean. It had passed by luck: with 13 and 16 matchers the same load gave 1.61 and 1.49.
Receivers stood at the memory limit of 1.2 times the mean with cold groups, so they could take no hot one, and had no reason to shed.

| busiest over the mean | 12 matchers | 13 | 16 | 20 |
|---|--:|--:|--:|--:|
| before | 1.32 | 1.61 | 1.49 | 1.33 |
| hot groups may fill a matcher to 1.3 | 1.05 | 1.21 | 1.49 | |
| **and one that is short of work sheds cold groups down to 1.2** | 1.05 | 1.02 | 1.07 | 1.07 |

These are from the planner's make-believe cluster. With 20 or more matchers it now makes 1,400 moves before it rests, where it made 400 to 1,150. I take that to be scattering, which
the imbalance had held up, but did not count them by reason.
