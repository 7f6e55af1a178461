# Three local changes did not move the market's surge

**Question.** Do [standing surveys](standing-surveys.md), [steadier choices of a copy, and fewer bodies after a removal](delivery-late-copies.md) help at the full rates of `market`? Each gains in the simulation.

They were timed together, in turn with the commit before them, on an idle virtual machine with 32 AMD EPYC cores. The stock is a fifth of the usual one, and the rates and the surge are whole.

```sh
bin/nearwatch bench --shape market --scale 0.02 --stock-rate 85000 --settle 10 --measure 30 --surge-at 22 --seed 37
```

| In the order of the runs; waits in ms | dfe4dba9 | with all three |
|---|--:|--:|
| Gate | failed 3 of 3, with no wrong answer | the same |
| The door, p99 | 26,001; 25,999; 22,539 | 26,764; 28,813; 26,502 |
| Freshness, p50 | 325; 223; 488 | 1,173; 418; 1,595 |
| Freshness, p99 | 2,642; 4,090; 4,278 | 4,225; 4,043; 5,098 |
| Refusals | 764; 775; 674 | 978; 1,112; 962 |
| CPU seconds | 705; 643; 665 | 660; 694; 665 |
| of matchers | 299; 273; 289 | 285; 299; 284 |
| of store nodes | 177; 166; 168 | 164; 176; 166 |

**There is no gain, and the door is worse.** All three runs with the changes refused more and waited longer than any without. Which change does that is not known, since none ran alone.
The store's time did not fall, although the surveys halve a crowd's questions in the simulation. Whether they were used in these runs was not counted.

**What else the runs show.** With a fifth of the subscriptions and posts, matchers take as long as [with all](bench-door-and-unwatched.md) (288 to 305), and the door's wait is the same. Store nodes take longer (138 to 144 there), perhaps
because posts leave sooner, or because this build has the index for alerts. So the surge's cost follows the rates and the newcomers more than the stock. Putting unwatched subscriptions to sleep may then free less than was computed: profile the newcomers first.
Every run also warned that the load generator was at its limit.

[A later profile](surge-door.md) explains the result, and brought all three back.

**Decision at the time.** The code stays out, in the commits that those entries name. A known wrong answer is also still open, [a store's old spellings](bug-old-spellings.md), and such bugs go before speed.
