# Placement: the cost model

Figures are from `bin/nearwatch bench placement` on a 32-core machine that other work shared, unless they say "real processes".
Repeats of one CPU figure differed by about 15%.

## The problem

The planner needs each group's load over the next 20 s. A subscription's load is the chance that a post falls inside its radius and
has one of its keywords. But a few newcomers make much of any one second's work, and they are gone before a plan takes effect.

## What was built

- **Totals come from counters.** The sum of those chances over a group is its insertions for each post, and the engine counts that
  over every post. A sample would be a noisier estimate of the same number. The sample of posts, joint over place and word, is used
  where counters cannot help: to say which subscriptions carry the load, and what each side of a cut would receive.
- **Ten causes have prices**, from a probe to a second of being a matcher. Two bounded least-squares fits set them from measured
  time, one inside the engine for each group and one for the rest of each matcher.
- **The window is 30 s**, cut short when the level shifts. **Ageing** (`k / age` changes a second) fades crowds and new hotspots.
- **A copy is timed by the feed's clock**, so one that is behind reports what keeping up would take.

## Against simpler forecasts

Error against the next 10 s of measured CPU time, for each matcher: median, and the bound for nine in ten.

| run | the model | the last second's CPU | the last 10 s of CPU |
|---|--:|--:|--:|
| 8 matchers, ten steady minutes | 4.2%, 10.8% | 7.0%, 17.8% | 4.5%, 10.7% |
| 8 matchers, hotspot flipping every 20 s, all windows | 5.0%, 15.3% | 8.1%, 20.0% | 5.9%, 15.3% |
| 60 matchers, a jump every 30 s, all windows | 8.6%, 38.0% | not kept | 14.1%, 50.5% |
| 1,000 matchers, all windows | 7.6%, 17.2% | 6.7%, 19.8% | 8.4%, 20.6% |

When nothing changes, the model is no better than a plain mean of CPU time. It gains after a change, and it gives what that mean
cannot: a load for each *group*, which holds on another matcher. No forecast sees a jump coming, which is the 38%.

On real processes, 6 matchers at 60,000 posts a second through two jumps, each matcher's expected share of the load was within 5% of
its share of CPU time for nine in ten. While a held planner's 185 moves were under way it was 30 to 34%: moves are not in the model.

At 300 matchers and 40 million subscriptions, through four jumps and a surge, the model's bound for nine in ten is 16.9%, against 16.9%
for the last second and 24.0% for the last 10 s. With 8 matchers at 300,000 posts a second and a jump every 20 s it is 72%, so the
goal of 20% through jumps is met only where a jump touches few matchers. Half of those windows contain a jump that the forecast came
before. Nothing was changed for it.

## What failed

- **The first fit was worse than no model**: 29.6% and 63.1% in settled windows at 300 matchers, against 11.9% and 19.8% for the last
  10 s. It had no place for narrowing, which follows arrivals but is timed outside the engine; it forgot over 120 s; and no price
  could fall below an eighth of its start. Each cause now has a price in and outside the engine, and the memory is 30 s.
- **Correcting for a matcher's speed by a running mean** let a split's or a move's seconds pass for slowness. The median of 15 s took
  the nine-in-ten error from 24.8% to between 11.2% and 16.6% in the 60-matcher run.
- **The window's plain variance** took the steady fall after a load for noise. It now comes from the steps between seconds.
- **A copy stays "live" once it has caught up**, however far it then falls behind. Timing live copies by the wall clock would have
  capped an overloaded matcher's load at one core, just when the true figure matters.
- Single prices are not to be trusted where counts move together: in one run an arrival was fitted at 101 ns, and on real
  processes at 5,850. Their sums hold.
