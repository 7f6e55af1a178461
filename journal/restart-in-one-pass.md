# A restart of everything, in one pass over the feed

## The problem

After a power cut of all machines, streams took 86 s to be fresh at 500,000 subscriptions, and 122 to 159 s in full. The aim is 30 s. Of the routed ticks, 88% were replays.

A profile and a timeline of `bin/lose-machines` showed four causes:

1. A replay was routed for one matcher's asks and thrown away, so eight matchers made eight passes. Routing for a few groups saves little in a table of 170, whose terms have flat lists.
2. Both copies of a group were born together, and took their turns oldest first. So their checkpoints were about equally old, up to 90 s, and both replayed at once.
3. On each matcher the few copies with fresh checkpoints became its front. Routers do the front first, so they routed all the new ticks for those, and later again for the rest.
4. A tick was widened for every group within 1,500 ticks. Such a group is sent each post with a word of 30 s of its future newcomers. A replay made three times the probes of live traffic, and hardly gained.

## What was built

| change | for |
|---|---|
| A replay is routed for every replaying copy in the 128 ticks before it, and kept in a ring of its own. Routers already took the oldest first, so those ahead wait, and the passes close up with no protocol | 1, 4 |
| A group's copies are checkpointed at opposite phases of the wall clock, or of the feed's positions if those run faster | 2 |
| Sources replay first, and the other copies in a second pass. An [earlier trial](restart-and-checkpoints.md) left this out, since a matcher could not tell whether it restarted alone. But one that does is the source of nothing | 2 |
| A matcher has no front until its sources have caught up | 3 |
| A router remembers that its rings do not serve a waiting tick. It had copied each such tick out again for every tick that it routed, which was 22% of its time | |

## Figures

`RoutesTest` restarts eight matchers with 160 copies, on two simulated routers that can do 3.3 times the feed's rate. Every group had a live copy after 62.3 s and 20,205 routed ticks before, and after 14.5 s and 4,633 now.

On real processes, one run each, with a profiler, on 20 cores that other work oversubscribed about fourfold:

```sh
AWAY=1 AT=80 bin/lose-machines DIR kill 4 "0-3 4-7 8-11 12-15" 16-19 --subscriptions 500000 --post-rate 40000 --settle 10 --measure 160
```

| seconds from the start | before | without the last two changes | now |
|---|--:|--:|--:|
| The log is ready, and a gateway says so | 27 | 25 | 20 |
| Routers have all summaries | 40 | 40 | 26 |
| Every group has a live copy | 141 | 93 | 48 |
| No stream waits 2 s | 144 | 93 | 61 |

Posts stopped at 79 s, which helped the first two. The first failed the gate, since the bench gave up waiting for its subscribes.

**The aim of 30 s is still missed.** On eight machines with 42 million subscriptions, in one run of commit 354e7408, checkpoints were loaded after 35 to 45 s, routers had their tables after 55 s, and results came after 88 s.
They were then 4 to 6 s late while the second copies replayed. Matchers' loops were a fifth busy, and gateways used 7 to 8 cores while they refused subscribes and took reconnections. Checkpoints load on threads of low priority, which may be why that was so slow.

## With a store

One run, with `STORES=3 AT=50` and `--shape market --scale 0.01 --rate-scale 0.25 --surge 0`, on the same crowded cores. The stores were ready after 26 s, and no group was rebuilt. Six matchers ended their first pass within 97 s, but the other two only after 150 and 165 s.
The gate failed, for writes that were never acknowledged; no result was wrong. Two faults of my own showed:

- Second passes are older, so oldest first gave them the routers, and the stragglers stood still. Routers now begin with the oldest tick that a source waits for. `RoutesTest` holds that; **the run was not repeated**.
- Three matchers had a front from the start. Probably their older copies had not been located yet, and so did not count as sources. That is not fixed.

Each matcher that became live also had some 15,000 short results or more, since nobody asks for fills during a replay.

## Not built

| option | why not |
|---|---|
| Matchers read the feed from the log, and route for themselves | 1 GB for each matcher at full size, from three log nodes |
| Routers hold every matcher to one cursor | One slow matcher would delay all. Oldest first gives the same pack whenever routers are the limit, and costs nothing when they are not |
| Keep replays in the ring of the newest ticks | A pass would push those out just before it came to them |
| `checkpoint_millis` of 30 s | It would take 30 s off the replay, for 0.04 of a core and 10 MB/s more on each full matcher, all the time |
| Fetch the second copy in place of its pass | That sends its bodies too, which the matcher mostly has |

## Wrong guesses

- I expected `NarrowingBudget`, which counts wall time, to starve a fast replay of narrowings. Newcomers' boxes are exempt from it.
- My first build had every change but the last two, and a simulated restart showed one perfect pack. On real processes its groups were live only after 93 s, against 141 s. The simulated
  copies had no fresh checkpoints, so cause 3 did not arise there.
