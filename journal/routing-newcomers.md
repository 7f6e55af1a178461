# Routing: following newcomers, and discs

## The problem

On [300 matchers](300-matchers-0.4.md) a post went to 26 of them, where about 5 need it and the aim is 12. Two causes are the routers' own. A newcomer is open to the world until its first box comes, and
2,500 of them a second each match 1.6% of all posts. And a box round one wide circle has a quarter more area than the circle.

## Options

The figures are from a throwaway model that is not in this repository. It holds all 40 million subscriptions of seed 83 in 2,400 groups, draws their radii from formulas for 265 s after loading, and routes 10,000 posts.
Boxes take 130 ms. It has no surge and no moves. A *run* is neighbouring groups on one matcher, and the planner made runs of about two. Each figure is one run.

| Fan-out | Runs of 2 | Of 4 | Of 8 |
|---|--:|--:|--:|
| The least possible, with exact circles and no delay | 8.1 | 7.0 | 6.1 |
| Before | 18.3 | 16.3 | 14.3 |
| Routers follow newcomers, each seeing one tick in four | 14.9 | 12.8 | 10.9 |
| That, and long lists' boxes are replaced as soon as short ones' | 14.2 | 12.3 | 10.4 |
| Following, and discs | 12.3 | 10.6 | 8.9 |
| **All three** | 11.5 | **10.0** | 8.4 |
| The busiest matcher over the mean after a jump, before any move | 2.3 | 2.5 | 3.6 |

The other designs were modelled with boxes that take 200 ms, where today's gave 20.8:

| Design | Fan-out | Verdict |
|---|--:|---|
| A nursery: a role that holds each subscription by keyword for its first 2 s | 12.5 | Not built. First results would take 0.75 s, where the aim is 0.5. It needs a hand-over by widen and fill, in clusters that have no store |
| Every subscription at the owner of each of its keywords | 5.8 | Not built. Three times the memory, gateways merge five results, and long listings have a fan-out of 92 |
| Three boxes for each term | 20.0 | No gain |
| Every router reads the words and places of every tick, and follows newcomers exactly | about 0.5 less than following | Not built. Computed, not modelled. Each router would read a third of the feed |

## Following

This had been [built and dropped](routing-narrowing.md), since a router of a pool sees one tick in n. That reasoning was wrong. The k nearest of *some* posts bound the result as well, and the cost of a newcomer grows
with the logarithm of the posts. A copy also stands only at the ends of ticks, so even a router that sees a single tick need send only k of it. The newcomers that cost most match 30 to 60 posts of a tick.

The old version held boxes back, and one of its planted bugs went uncaught. This one leaves the table alone, and only filters what the table lets through. So dropping its state is always right.

With a store it is off. A post that was counted may be removed in a tick that this router never sees. Counting within one tick would be right, with k and the spares, but most such newcomers have filters, and are narrowed by their first fill.

## Discs

A box has 64 bits and needs them all. A flag beside it would have changed the messages, the table's two layouts and its queue. So the flag is the parity of a tall box's width, and a disc is still a valid box for an older router.
An older matcher's boxes are made odd as they arrive. A whole summary has no discs, since it is worked out by subscription and not by term. They come with each term's next narrowing.

## What it cost a small cluster

The first version counted every post that a screen saw. Among 8 matchers most posts lie in the older box anyway, and screens took 37% of a router's profile. Posts in that box are no longer counted, which can only loosen a bound. The saving was not measured.
On [300 real matchers](300-matchers-0.6.md) the first version took about a tenth of a router.
