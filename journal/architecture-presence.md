# Liveness and checkpoints stay out of the feed

## The problem

Three things need to know how the nodes are doing: `/v1/cluster`, the planner's repairs, and the
trimming of the log. The status page must notice a dead planner, so the planner cannot be the one
that collects it. Trimming must go on while both planners are down, or the disk fills.

## Options

These were weighed on paper; only the last was built.

| Option | Against |
|---|---|
| Each checkpoint is a feed record | 6,000 copies every 90 s is 67 records a second that every router reads, and an idle cluster's position never rests. Every matcher needs a writer to the leader. Liveness still needs something else. |
| The planner collects reports and writes a "trim below" record | No trimming while it is down. |
| Every node reports to all three log nodes, as soft state | A status can be stale or missing. 1,000 matchers send each log node 2,000 small messages a second. |

Soft state won because every way for it to be wrong can be made to mean "keep more of the log".

## The wrong guess

The first rule was: trim below the least `durablePosition` of the matchers that hold copies, and not
at all while one is unheard from. The argument was that a stale status is only too low. It had two
holes:

- A matcher whose plan lags does not know of a copy that it was just given, and reports a high
  position. This was found by reading. The log now also keeps the feed from the record that added any
  copy which its matcher does not report as live.
- The last state of a group can be on a matcher that the plan has already dropped. 3 of 400 seeds of
  the matcher's random fault test lost a group that way. Nothing is trimmed now while any group has
  no live holder.

## Two smaller choices that followed

The log writes the group into each subscribe and unsubscribe. It has to find the group anyway, to
count arrivals for the surge rule, and a router that replays old ticks then needs no old plans.

Empty ticks take no number. They repeat the last one, so an idle feed stores nothing, and copies that
skip ticks align on numbers that all have content.
