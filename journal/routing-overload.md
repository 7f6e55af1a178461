# Routing: overload that fed on itself

## The problem

On 300 real matchers with 8 or 14 routers, the pool collapsed when the routers' networks were full. Each post was routed 5 to 7 times, matchers dealt 3,000 to 6,000 asks
a second again, and routers took in 20 to 80 whole summaries a second. On thirty, [a matcher that lagged got more posts](pool-on-thirty-matchers.md#what-is-left).

## A model of full routers

Real routers and route clients ran in the simulated world: 14 routers, 60 matchers, and 1,000 ticks of 20 ms. In the *network* model each router's links share a limited number of deliveries a second.
`PoolTest` keeps a small form of it. In the *processor* model a router pauses for as long as its work would take, half of it for routing and half for deliveries. Each figure is from one run.

Demand is 1.3 times what the routers can do, so at best 770 ticks get through. The ratios count what is still on its way at the end, which adds about 0.1.

| network model, equal routers | ticks through | sent | routed for all | routed for a few |
|---|--:|--:|--:|--:|
| before | 76 | 9.5x | 25x | 0 |
| lateness judged against the median router, and a stand-in routes only for the few who ask | 85 | 8.6x | 6.0x | 11x |
| and an allowance for asks that are taken outright | 95 | 7.7x | 5.4x | 10x |
| **and a congested link is kept** | **663** | **1.10x** | 1.6x | 4.1x |
| and only a stand-in routes for a few | 660 | 1.10x | 1.7x | 2.0x |
| and late askers follow the others to the stand-in | 661 | 1.10x | 1.6x | 2.0x |
| and a router that stays silent loses its asks whatever the allowance | 652 | 1.12x | 1.9x | 2.6x |

**My first two guesses were wrong.** I blamed the rule for lateness, and then the asks that were taken from a router after it had sent them. The cause was the probe for dead links. A link that was mute for 400 ms
behind large messages counted as dead once a second link had answered twice. The matcher dialled again, so all that was on its way was lost, with its summaries' sources. Now a router names its run when a link opens,
and the first link is dead only if another run answers. The probe's fix was not run without the allowance, so that one's own gain is not known.

| ticks through, before → after | demand 0.85 | demand 1.3 |
|---|--:|--:|
| network, equal routers | 469 → 992 | 76 → 652 |
| network, speeds that differ by 2x | 588 → 922 | 126 → 563 |
| processor, equal routers | 1,000 → 1,000 | 282 → 456 |
| processor, speeds that differ by 2x | 507 → 977 | 233 → 464 |
| processor, random pauses of 0.1 to 0.6 s | 387 → 763 | 203 → 435 |
| processor, one router at half speed | 546 → 973 | 286 → 510 |

The allowance at first covered silent routers too. `SlowRouterTest` showed that a slow router could use it up, and matchers then stood still for seconds when another was cut off. To exempt every silent
router at once gave 630 ticks in place of 652, so a router must be silent for 300 ms more.

| tried and dropped | why |
|---|---|
| A late router also loses its next turn | It helped unequal routers (914 → 956 at 0.85) and hurt equal ones (991 → 964) |
| Each link's own past silences lengthen its patience | No gain |
| Lateness at four times the usual wait, or a memory four times as long | No gain |
| A second more of patience, and no lateness, while a matcher is a window behind | The best in the processor model (566 to 587 at 1.3). But at high rates a window is a quarter of a second, so a lost router would hold streams up for over a second |

## Either copy may narrow

A box is true of the group whichever copy gives it, and the router already ignores a box that is older than a subscribe. So a new source needs no summary. It notes each list's widest ball, and counts the terms of
recent subscriptions as stale. Letting both copies narrow all the time would double a cost that was 13% of a matcher. Counting every term as stale would send some 35,000 boxes for each change. Those two were argued, not run.

Routers used to choose sources separately, and often differed. Matchers made 1.2 times the boxes that each router applied among 21, and 1.45 times among 300. Ranks are to end that. With the first threshold below, the 21 showed no gain.

**The first threshold was wrong.** At 16 ticks, two lagging copies took turns, and taking over was 11% of all time on 21 overloaded matchers. A step alone can be 32 ticks. The lead is now 48 ticks plus the other copy's lag,
and taking over no longer looks up every subscription's terms. That change has not been profiled on real machines.

## Beats

Each router sent each matcher a beat about every 80 ms, unless it had just sent a tick. With 300 matchers that was 5 to 8% of a router. A beat now goes only after 170 ms with no message, so up to eight busy routers send none.

## What is left

- Routers that are short of processor time still route each tick about 1.6 times. So in the model a pool that is over 0.6 full may not recover from a burst until the load falls.
- When both copies of a group lag, nobody narrows its newcomers.
- A post still goes to each matcher with its body, at about 156 bytes.
