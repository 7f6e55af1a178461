# Refusing writes that the matchers cannot take

These rules have been replaced by [fair shares](fair-shares.md).

## The problem

The log takes writes however far behind the matchers are. [The full load](full-load.md) ended its loading with copies 140 s
behind. Yet a healthy cluster must refuse neither churn nor a surge, and a fault is no reason to refuse posts.

Local figures are single runs on six cores of a shared machine, so read the large differences only.

## What to go by

| signal | verdict |
|---|---|
| The roster's figures | Not built. They are up to a second old, and one number for a whole matcher. |
| The positions in delivery's frames (chosen) | A gateway has them already, for each live copy, at most 150 ms old. Copies being fetched are not among them. |

Lag alone does not tell load from a fault. A frozen matcher is silent, and one without a router stands still, while an overloaded
one moves slowly. So `Stride` times each copy, and starts afresh after a standstill. For a bulk load a copy that speaks and stands
still does count, since that is how a busy router's starving of a route looks.

Nothing tells a bulk load from a surge but its size. Hence the reserve. It is per gateway and whole, because one gateway may get
all of a surge. The price is that the first 400,000 subscribes of a load, on each gateway, are hardly paced.

## Pacing a bulk load

3 million subscriptions offered at 200,000 a second, to three matchers on two cores:

| | acknowledged, s | watchers had results, s | worst lag seen, s |
|---|--:|--:|--:|
| no pacing | 35 | 62 | 27, and 18 still at 74 s |
| from 1 s of lag; the rate recovers by a quarter a second | 73 | 78 | 4.7 |
| the same; it recovers up to threefold a second | 81 | 84 | 11.5 |
| **from 2 s; it recovers by a quarter to a half** | 61 | 63 | 4.3 |

The last row ran an hour later, on newer matchers and routers, and was sampled half as often.

My first valve opened fully once the lag had gone. With four cold matchers on one core, that let in 200,000 to 400,000 subscribes
in the second or two that the lag took to show, and then 10 to 28 s of lag followed. A newcomer's cost comes after its subscribe, from the
posts that fill its result. Now the rate climbs back. Another first version let the reserve's writes run up a debt in the valve;
in `ThrottleTest`'s queue, eight gateways then loaded 34,000 a second where 134,000 were possible.

With a matcher frozen for 8 s in the middle of a load, nothing was refused while it was frozen. Seven batches were, in the
seconds that it took to catch up.

## Posts: two wrong guesses, both shown on rented machines

**Too eager.** Posts were first paced once any group's best copy was 3 s behind. At 40 million subscriptions a hotspot's jump left
a few groups 3 to 5 s behind for 15 s, and everybody's posts were refused for them. That rule now waits for 10 s.

**Too late.** On 300 matchers the log took a burst at 400,000 posts a second, which the routers could not carry. All fell beyond
their 64 MiB of recent ticks and had to read from the log, and recovery took over 100 s. The valve then aimed at 6 s of backlog,
which kept them there. A few slow groups and a whole cluster that is over capacity need different rules.

`Flood` looks at the median group. It counts positions, not seconds: the ring is a number of positions, and a cold start showed a
median of 1 s at only 40,000 positions behind. It also wants the backlog to grow, which that of a stall does not.

| 15 to 30 s of posts | offered | capacity | worst backlog | then |
|---|--:|--:|--:|---|
| `ThrottleTest`'s queue, 12 gateways | 400,000/s | 200,000/s | 243,000 | 0.5 s, with no idle time |
| real processes, a router and two matchers on one core | 200,000/s | about 90,000/s | 310,000 | 0.5 s within 6 s; fresh as soon as the burst ended |

## Not covered

A copy whose single steps take over 2.5 s looks like one that stands still, and never causes posts to be refused.

## Why posts are not slowed at 2 s

`ThrottleTest` has a known bug that asks for it, and beside it a test that a hotspot's jump refuses nothing. Both begin with the same load and the same fall in capacity. Results are over 4 s late before the second one's capacity returns.
A throttle that sees only lag cannot tell them apart until then, so it can pass only one. Refusing everybody's posts for a few groups' passing lag was judged the worse, and `healthy` is false meanwhile. A fix needs more capacity, or refusals by area.
