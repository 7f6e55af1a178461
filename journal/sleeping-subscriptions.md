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

**No promise rests on the policy.** Any sleep may come at any time. `SleepTest` has a writer that puts random subscriptions to sleep under watchers, under readers of changes and amid widens.

## What went wrong

- **`new` for an old post.** A post from before both the last wake and the reader's position is `moved_up`. A rebuild forgets the wake, and three seeds of four then gave such posts as `new`.
  I made the rule general, for every post before a true `progress`. That loses no alert, but it brought back [a repeat that is `moved_up`](bug-repeat-is-moved-up.md), and was taken out. After a rebuild, matches in doubt are `new`, as they always were.
- **The set of short results** is a tree, and would have held every sleeper. They stay out of it, and a page of changes looks at all subscriptions while any sleeps.
