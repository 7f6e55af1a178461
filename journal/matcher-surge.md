# The matchers' part of a surge

**Problem.** In the one-machine `market`, 14 matchers take 215 to 230 of 510 to 560 processor seconds, and lag from the surge's first seconds. The aim was half of that. **It is missed.**

## Where it goes

The profile is of one run on 32 virtual Xeon cores, of which the host withheld 5 to 8. The door held part of the surge back, so it has two thirds of the insertions. A run that passed its gate had 4.5 and 9.6 cores,
with 4.1 million insertions and 500,000 results a second from the surge on. The floor is for those, at the [earlier prices](matcher-among-sleepers.md#the-floor), and 0.5 µs a result.

| cores | the 12 s before the surge | the 18 s from its start | floor for those |
|---|--:|--:|--:|
| Engines | 0.73 | 2.9 | 1.8 |
| Compilers | 0.87 | 1.8 | 0 |
| Results | 0.36 | 1.0 | 0.3 |
| Bodies for those | 0.32 | 0.5 | 0.1 |
| Refills, and all else with the store | 0.53 | 0.6 | 0.1 |
| Taking in ticks | 0.41 | 0.5 | 0.25 |
| Writing bodies and checkpoints | 0.36 | 0.3 | 0.05 |
| The collector | 0.05 | 0.3 | 0 |
| Sockets, timers and the rest | 0.7 | 0.6 | 0.1 |
| **All** | **4.3** | **8.5** | **2.7** |

So the floor is about 60 processor seconds. No method has over 5% of the time.

The engine was timed as before, with several builds taking turns in one JVM: on a new *tape* of one real matcher through that surge, and on *the lane*, which is one matcher's 43,000 newcomers. Differences under 3% mean nothing.

## Pulling waits for a burst

With a store an engine takes one tick at a time, in which a surge's word has about 46 posts. `Pull` saved no time there, but its code first ran when the surge began, so it was interpreted and compiled just then.
It cannot go altogether, since 500 posts from one address would be 500 candidates for each of a crowd. So a word is now pushed until it has had about five candidates for each entry of its list, and only the rest of its posts are set aside.

| | before | after |
|---|--:|--:|
| The tape in a cold JVM, ms: the surge's first 10 s; the next | 1,334; 1,907 | 1,240; 1,912 |
| Insertions there, thousands | 3,712 | 3,880 |
| A matcher's optimising compiler from the surge on, processor seconds, in one whole run each | 2.2 | 1.5 |
| of that, for pulling | 0.3 | 0 |

The second run had 9 matchers, and half of the first's had other options, so only the last row is surely this change's. Raising `pullAtVisits` to 6 or 16 instead gained 2% in the lane, and never pulling 6%.
I first held removes back too. A test then showed 500 expiries costing a crowd ten visits each, where they had cost one, so they are pulled as before.

## The compilers

From the surge on, the optimising compilers spent 16 s on methods that they had compiled before, 9 s on new ones and 4 s on loops under way. A surge takes branches that were never taken, in about 75 methods of each matcher.
These options ran side by side in one run each, on a half or a third of the matchers.

| against the shipped options | the optimising compiler | other code |
|---|--:|--:|
| `InlineSmallCode=500 LoopOptsCount=5 LoopMaxUnroll=4` | all outside the loop, 0.85 | the loop, 1.07 |
| `FreqInlineSize=50 InlineSmallCode=500 LoopOptsCount=5 Tier4BackEdgeThreshold=600000` | 0.46 | a probe, 1.13 |
| Still less inlining, but for the engine's accessors | 0.43 | a probe, 1.28 |

The middle row about breaks even in the first minute under load, and loses from then on. Nothing was changed.

## Fewer matchers

One run each, beside other work of low priority. The second also had the change above, and changes to the store.

| | 14 | 9 |
|---|--:|--:|
| Matchers' processor seconds | 222 | 193 |
| The busiest loop in the surge | 50 to 77% | 70 to 89% |
| The median matcher's lag there, ms | 80 to 140 | 80 to 640 |
| p99, ms | 442, and the gate passed | 4,627 |

So 14 stay. The loops are the limit, while their second threads had only a fifth of the matching: a matcher had one lane, which is one engine, and four fifths of its work in a surge.
Taking the heaviest engine first therefore gains nothing.

## Two lanes for a matcher

So with a store the planner now makes two lanes for each matcher, once all say that they have a second thread. A step is shared out from 2.5 ms of matching, where it was 5, since a surge's tick is often between the two.
The lane was timed as the log deals it, with each tick's engines shared between two threads on paper.

| ms | all matching in the surge | the busier thread | the same, in the 8 s after |
|---|--:|--:|--:|
| One lane | 2,350 | 2,332 | 470 |
| **Two** | 2,360 | 1,612 | 243 |
| Two, dealt 16 in a row and not 512 | 2,479 | 1,296 | 254 |

It is not a half, since 512 newcomers in one lane make their tick heavy. The last row needs a new version of the log's rules, and was left.

| whole runs, from the surge on | one lane, two runs | two lanes, one run |
|---|--:|--:|
| Matching on the second thread | 22%; 21% | 39% |
| The loops' part of the matchers' processor time | 65%; 64% | 60% |
| The loops, cores | 5.5; 5.6 | 6.0 |
| The same before the surge | 3.5; 3.4 | 3.8 |
| p99, s | 16.9; 13.4 | 13.5 |

So it takes 0.6 cores off the loops, or a tenth. **A shorter wait has not been shown.** All three runs shared the cores with the host and other work, and the last had 11% more on its loops even before the surge.
A loop waits for its second thread, so on full cores the gain may be none. Matchers with one core, which include the simulation's, keep one lane.

## What did not help the engine

| on the tape's surge | time |
|---|--:|
| A filter of bits before `Returns` looks up a subscription | 1.00 |
| Warming with sums of ints, in case floats that are not normal cost this processor more | 1.02 |
| Turning away the candidates that are too far in a stage of their own, and warming only the rest | 1.05 |
| A gate after 4 refusals, not 48: 21% fewer candidates | 1.05 |

Sending a busy matcher's results at every second tick was not built. Of 716,000 a second that matchers sent, readers got about 590,000, so few are overwritten at gateways, and each would wait 10 ms longer.

## What stands in the way

- **Each newcomer has its own list, twice**, at about 90 insertions of 600 to 800 ns. Its neighbours differ in k, filter, pin and age, so there is no list to share.
- **Spares are a quarter of that.** With 3 for each, the lane took 0.78 of the time. But a list would then have to grow later, at a widen and a fill for each of the crowd, and that is a new rule for all copies to agree on.
  A guess at the numbers had those fills cost what the spares do.
- **Most insertions come in a newcomer's first ten ticks**, by arithmetic 60%, before it has a watcher. One pull over those ticks would make a third as many. That needs the recent posts kept, and a list made on demand for an early reader. It was not built.
- **The compact form sends every match again from the rank of a removal.** So a steady result has four bodies, most of them from files, at 4 to 5 µs each. Only a new form of event, which clients would have to ask for, can end that.
- **The collector marks again and again**, since a matcher's heap grows to only a third of its limit, and bodies and snapshots are large arrays. Two matchers paused 14 and 23 times in 30 s, mostly for 15 to 45 ms.
  A trial of `G1MaxNewSizePercent=25` on two matchers showed nothing, since their heaps had grown to different sizes.
