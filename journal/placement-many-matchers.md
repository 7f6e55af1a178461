# Why 300 matchers had unequal work, and a high fan-out

On 300 real matchers the busiest did 1.58 times the mean's work, and a post went to 23.4 of them. The aims are 1.2 and 15. All figures here are single runs of `bench placement` on a busy machine, so only counted work is given.

## Balance

The manual blamed `balance_floor_millicores`, and so did I. With the floor at 0, balance was no better.

The cause was the **reserve**. Each subscription is taken to cost at least 100 ns a second, so that an idle cluster spreads by count. On 300 matchers a copy really costs under 50, so half or more of each "load" was a count.
The floor then doubled the band again.

| settled windows | busiest over the mean: median, worst | moves in the measured time | fan-out |
|---|--:|--:|--:|
| 300 matchers, 40 million, seed 2, from 180 to 300 s | | | |
| no floor | 2.05, 2.15 | 165 | 16.2 |
| a tenth of the floor and of the reserve | **1.30**, 1.33 | 395 | 16.2 |
| 60 matchers, 8 million, 12,000 posts a second, 100 cities | | | |
| as before | 1.26, 1.30 | 0 | 13.2 |
| a tenth of both | 1.16, 1.18 | 48 | 13.5 |
| 300 matchers, 6 million, the window that ends at 110 s | | | |
| as before | 2.18 | | 11.9 |
| **both scaled by 20 over the number of matchers** (kept) | 1.28 | | 11.5 |
| that, with a dead band of 0.1 for 0.15 | 1.21 | | 11.5 |

Lowering both for every cluster would have made four idle matchers chase noise, and a split pauses its watchers. So they shrink with the cluster, and up to 20 matchers nothing changes.

The price is moves: at 40 million, 80,000 subscriptions a second were on their way, against 37,000. The narrower band was not kept, since it would change small clusters too, and its run was stopped at 110 s.
**1.2 is still missed.** The band alone allows 1.15, and the planner evens out fitted time, of which counted work is only a fixed pricing.

## Fan-out

The simulator gave 15.1 where real machines gave 23.4. It took a narrower box to the routers in one tick, while the real round trip was over 100 ms. `--box-millis` now models that.

| 300 matchers, 6 million, 100 to 110 s after loading | one tick | 50 ms | 100 ms |
|---|--:|--:|--:|
| fan-out | 12.0 | 12.9 | 14.7 |

A newcomer is open to the world until its first box arrives, and 1.6% of posts mention it. With 2,500 a second, that is up to 4 for each 100 ms. So the delay explains a third to a half of the gap, and the rest is not explained.

Age matters more than anything that the planner does. At 40 million, fan-out is 40 a minute after loading, 22 after two, and 15 after four.

Nothing here has run on 300 real matchers.

## Counted work, and longer runs

That was written before 0.4.0's [real runs](300-matchers-0.4.md), which gave 1.40 with 1,007 moves. The planner was following fitted prices and speeds, which at a twentieth of a core measure cold caches. Four things then changed together:

- Below a mean of 0.1 cores only counted work is evened out. The prices keep their fitted scale, so loads are still in cores.
- The band narrows with the matchers, from 0.15 to 0.10. A quick trial of 0.08 had needed 201 moves a jump.
- Among hundreds, a light matcher is filled only below half of its share. It is the next jump's receiver anyway.
- Runs of neighbours are twice as long among 300. In [a model](routing-newcomers.md) that takes 1.5 off fan-out, and raises the busiest matcher after a jump from 2.3 to 2.5 times the mean. Runs of eight would raise it to 3.6.

[The real run](300-matchers-0.6.md) then gave 1.26 with 659 moves. So splits now wait 2 s among many matchers and not 8, a matcher that awaits one keeps its cold groups, and a move's fixed price grows with the matchers.

The simulator shows little gain from those three. With 6 million subscriptions, two jumps took 327 moves where they had taken 353, and settled balance was 1.16 both times. The first 10 s of the first jump were worse, at 2.78 against 1.96, and those of the second
a little better. Each is one run. They were kept for what the real planner's log showed, since the simulator's small groups need few splits.

Fan-out in those two runs was 8.1 and 8.7, and means little: the simulator gave every tick the number 0, so its routers never let go of a newcomer, and followed no more once they had 4,096. That is mended.
