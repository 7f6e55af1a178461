# Placement: planning while the cluster is behind

## The problem

The planner took a move to cost bytes and nothing else. On real machines with 40 million subscriptions
([full-load.md](full-load.md)) every move, split and change of router is also a route that starts behind the feed and has to catch
up. The placement simulator has no lag in it, so none of what follows showed there. Each rule came from a real run, and is held by a
test on a make-believe cluster (`LagTest`, `BalanceTest`). None has a clean before and after on real machines, since the routers and
the engine changed between the same runs.

| seen on real machines | cause | now |
|---|---|---|
| 30 matchers: 300 moves in two minutes, and many matchers sent to three new routers at once, while routes were two minutes behind | Nothing looked at lag | What can wait does. A router gives or takes one matcher at a time. |
| One matcher held 4.4 million subscriptions against a mean of 2.7 | Only load was evened out, up to 95% of a matcher's room. Why that matcher's load looked ordinary is not known: the simulator's same load ends at 2.85 million. | Past 30% of its room, a matcher sheds at 1.3 times the mean bytes and receives up to 1.2. |
| A slow machine stayed 4 to 7 s behind for 2.5 minutes, while 170 moves were made among the others | Its saturated loop measured 1.2 times the mean. And see the wrong guess below. | Lag marks its load up until it gains, and other moves wait. |
| 300 matchers, loaded from empty at 180,000 a second: two or three fell 20 s behind, one with 200 copies | They were split again and again, and every young piece is probed by every post | A swamped matcher cuts at most 8 pieces, and none while it is giving groups away. |
| 300 matchers: results 800 to 1,700 ms late for 2 to 4 s after each jump, on a matcher at 0.3 cores | About 15 splits at once, and a split pauses both copies | One split at a time, at most four-way. Under 0.35 cores, none for load in the first 8 s. |
| About 100 moves a minute with no traffic | Probably evening out by count, and scattering; not traced | Idle, only a gross imbalance moves. Scattering runs only while the subscriptions grow. |

## How lag is measured

Matchers and routers report the age of their last tick, but that compares two machines' clocks, and clocks jump. A router's
`routes_behind` counts the routes of one frozen matcher as well as its own slowness. The planner instead remembers when it first saw
each position in the roster, and asks for how long it had known of a later one when the node spoke. That reads up to about half a
second low, which the thresholds (1 s and 2.5 s) allow for.

## Not dead-locking

"Hold everything while anyone lags" is the obvious rule and is wrong twice. An overloaded matcher lags until it sheds. And the
gateways pace a bulk load so that some copy is nearly always a second behind, while its groups must keep splitting. So the holds are
local, to the two ends and their routers, and these pass them:

- repair, a matcher past 90% of its room, and splits for size;
- a sender at 1.5 times the mean or 0.8 cores, but with only four copies catching up on a congested router at a time;
- a matcher that leaves a router which has been congested for 30 s, since too many matchers may be the cause.

## Wrong guesses

- **"A router is congested if most of its matchers are behind."** With 12 routers and 30 matchers, one slow matcher was most of its
  router's. It was taken for the router's fault, and so the one matcher that needed to shed was told to wait. That rule was ours, one
  run old. It now takes three lagging matchers, or most of the cluster.
- **"The feed's clock shows true demand."** A copy that is behind is timed by the feed, so it should report what keeping up would
  take. But a matcher that stays a steady 5 s behind does keep up, in larger and cheaper batches, and reports the part of a core that
  its loop gets. Only the lag says that it has nothing to spare.
- **"A copy that is not durable in 120 s is stuck."** Behind a congested router it is merely slow, and a new one starts further back.

## What it costs

Waiting 8 s to split leaves a lightly loaded cluster uneven for longer. With 8 simulated matchers at 0.15 cores, the 10 s after a
jump had a balance of 1.67, the same as a partition that is never changed.
