# Subscriptions that nobody watches sleep

**The problem.** 39 of 40 subscriptions are unwatched, yet two copies of each took every post, remove, widen and fill. In a profile of `market` on 32 idle cores, matchers took 319 of 688 CPU seconds, and `Push` was two thirds of their loops' time even before the surge.

## The design

A sleeper keeps its block and its words, and has no list and no terms. So it is in no index and no summary, and the code for posts has no new branch. To all that reads a result it is short.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who knows that nobody watches | Each copy names its watched subscriptions in a *keep*, once in half of `awake_seconds`. The engine notes the position, and a sleep is void for one that was kept since | The source decides alone: the other copy's watchers, half of all, would wait for a fill every few minutes. Timers in the matcher: each split, move and restart would lose them |
| What a sleep names | A list | A range, which engines sweep: it takes a pass over the group to find a few newcomers, on every copy |
| Newcomers | Born awake, and asleep 5 s later unless kept. One with `existing` gets no fill until it is watched | Born asleep: all 300,000 of `market`'s surge are watched at once, and the 70% that need no fill today would each need a wake and a fill. It was not built, so this is by argument |
| A rebuild | Begins as before. Only what is watched is filled, and the rest sleeps 5 s later | Begin asleep: all holders would have to agree on the plan's flag as of the step |
| A wake | A widen that has the words | A plain widen: routers forget a phrase with its last box, so posts would be missed. So a late plain widen wakes nothing |
| Readers of changes | A matcher with one wakes all at once, and writes into the plan that all stay awake for a day | The planner writes that: no request may wait for the planner |
| Memory | A sleeper keeps the room for its list | A small block would save two thirds of the heap, but the room must be kept anyway |

One live copy for unwatched results was not built. It can at most halve their work, and its failover needs fills for all.

**No promise rests on the policy.** Any sleep may come at any time. `SleepTest` has a writer that puts random subscriptions to sleep under watchers, under readers of changes and amid widens. Seeds 1 to 20 of its storms passed.

## What went wrong

- **`new` for an old post.** A post from before both the last wake and the reader's position is `moved_up`. A rebuild forgets the wake, and three seeds of four then gave such posts as `new`.
  I made the rule general, for every post before a true `progress`. That loses no alert, but it brought back [a repeat that is `moved_up`](bug-repeat-is-moved-up.md), and was taken out. After a rebuild, matches in doubt are `new`, as they always were.
- **The set of short results** is a tree, and would have held every sleeper. They stay out of it, and a page of changes looks at all subscriptions while any sleeps.

## What it gains

One run each of `bench --shape market --stock-rate 85000 --settle 10 --measure 30 --surge-at 22 --seed 31`, under a profiler, on an idle virtual machine with 32 cores. They did not take turns, and the host stole 105 CPU seconds from the first.
The second has [reads from the store](reading-sleepers.md), but not yet a radius before a wake, nor the later work on the store's index and on admission.

| | all awake | with sleep |
|---|--:|--:|
| Just before the surge: matchers' cores | 10.0 | 6.3 |
| of which `Push` | 3.5 | 0.6 |
| insertions a second | 1,622,000 | 361,000 |
| fills a second | 1,663 | 313 |
| matchers' lag, ms | 644 | 41 |
| The door's p99, ms | 22,546 | 10,853 |
| Freshness, p50 and p99, ms | 320, 3,953 | 199, 1,865 |
| Reads of the unwatched, p99, ms | 2,932 | 1,445 |
| Late watches, p99, ms | 853 | 2,012 |
| CPU seconds | 688 | 611 |
| of matchers; store; routers | 319; 153; 26 | 241; 165; 17 |
| Gate | failed | failed |

**That is an eighth of the CPU, where half was computed for the full size.** The stock's matching is nearly gone. But this run is short, and its surge is all watched, so sleep spares none of that.
What matchers still do before the surge is bodies from the disk, reads, compilers and the fixed cost of each step. The store pays for 1,000 reads of sleepers a second about what it saves in fills.
And a late watch now queues behind the surge's fills. The targets of 100 ms for a read and 300 ms for a first result were both missed in this run.

**Not done.** The planner keeps the heap and the disk for all to wake, but not the cores. A first reader of changes can so overload a cluster that was sized with sleep.
