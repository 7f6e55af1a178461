# Long posts and rare filters: sift the words first

**Problem.** `catalogue` never finished loading. A subscription to a rare brand has a wide circle, so every group's boxes for common words cover the map. Each group got 28 words of every listing, and again of its remove, for two changes.

**Method.** Four groups of 31,000 subscriptions were saved with the ticks that follow. Each build replays those in its own class loader, in one JVM, in turns of one tick and through its own boxes. All ended with equal results.
One build against itself differed by 1%, while the machine's load moved all times by half. So only ratios are given, from one run each. The harness was not kept.

| time, against the start | 800,000 listings, with removes | 100,000, still filling | `market` |
|---|--:|--:|--:|
| A sieve that took any gate on listed values for rare | 0.81 | | |
| Rare by a count of recent posts, and from the subscribe on; marks for removes made sooner | 0.52 | 1.02 | 1.03 |
| The rare in an index of their own; gates warmed | 0.47 | 0.84 | 0.99 |
| The sieve's own misses overlapped | **0.43**, by way of the next row | 0.79 | 0.99 |
| (The step before, with no vicinities) | 0.53 | 0.86 | |
| A remove reads only heads and marks until one ties; names compared eight bytes at a time | not run | **0.79** | **0.94** |

Pairs put to a gate fell from 716 a listing to 30. It costs 60 bytes a subscription where removes are long, and none in `market`.

**Wrong guesses.**

- `condition: new` with a low price is picky too. Its gate marked a value that a quarter of all posts have, and let their words through.
- Warming a candidate in three steps (head, filters, list) halves the lines fetched. It gained 3% and 0%, and was taken out, [as once before](engine-lean-probes.md).
- I expected a fifth of the time. With ticks of 100 posts and dozens of groups, every table is cold at each visit, so even a test in the sieve cost 15 ns.

| not built | why |
|---|---|
| An exact index from post to holders | 120 to 240 bytes a subscription, and a crowd makes one chain of it |
| Boxes for pairs of a word and a value | It would spare the routers too. But all copies would have to agree on who is rare, or a new source could narrow a word whose pair it had never published |

**Left.** The cost goes with groups times posts, not with subscriptions. At half its size for one machine, `catalogue` had 160 groups on eight matchers. In a smaller run the planner cut a group for its load although the first cut alone left 149% of it.
Fewer groups are the next gain, and were not tried. A change of a list still costs about 0.9 µs in `market`, spread evenly over some twenty steps.

`SieveTest` fails when any one of six guards is taken out.
