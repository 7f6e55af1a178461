# Rebuilding a group from the store

From format level 4 a group [joins at the present](rebuild-joins-at-the-present.md), in place of the pass that is chosen here.

## The problem

A group whose holders' disks were gone, with the feed trimmed, was lost. So was nearly every group after a forced recovery, since remnants are unsound once posts can leave. Yet the store has every live subscribe and post.
A copy made from those has other reaches than the old ones, and copies share a summary. So the old group must end at a plan record, and both copies of the new one must come out equal.

## The store knows only its present

Each page of subscribes is true at some position past the record, and lacks those that have ended since. The options were weighed on paper.

| option | price |
|---|---|
| The store remembers where each subscribe ended | History in the store and its checkpoints, with a bound that a mass unsubscribe outruns |
| The subscribes go through the feed again | About 100 bytes each, and readers must tell "not yet here" from "ended" |
| The copy starts at the record, and is inexact until the latest answer | Its boxes make the other copy inexact too, perhaps past a split, where a copy must be exact. An empty engine would not even say that it is inexact |
| **The matcher applies the feed by itself up to the latest answer** | Some seconds of the whole feed, unrouted |

The third was the plan, and looked free. The last reuses the pass that rebuilds from the feed, and no router, reader or peer ever meets a state that lacks a subscription.

## Finding one group's subscribes

Subscribes are sharded by position, so listing them would read every one for each group. Segments got one more table, by lane, latitude and longitude, at 12 bytes a subscribe. A scan goes along the group's strip of latitude in that
table, and reads only the records with the right longitude. Splits by hash or keyword are left to the matcher, so the store needs no tree.

## Who writes the record

After a leap the log does, in the leap's own record. If the planner did, old copies would serve for a moment with posts that the store lacks. Otherwise the planner does, by the same survey with which gateways find lost groups.
Its usual 60 s of patience when most matchers are down would have used up the whole goal on three machines, so it keeps that only when more than two hosts are down.

## How long it takes

One run each, with `bench --shape market --scale 0.015`: 600,000 subscriptions and a stock of 1.5 million posts. Four matchers, three store nodes and all other nodes shared five cores of a busy machine, had just been started, and took no writes but expiries.

| lost | record after | all copies made after | fills a second | all results back |
|---|--:|--:|--:|---|
| Two matchers, frozen, with about 125,000 subscriptions in common | 8 s | 14 s | 2,300 | 109,000 fills by 58 s, when the run ended |
| All matchers' disks, at a start | 16 s | 62 s | 2,300 | 196,000 fills by 149 s |

So **the goal of 60 s for any two machines was missed** there. Getting the subscribes takes seconds. The rest is one search of every shard for each subscription, so about 100,000 fit into the minute on those cores.
It has not been run with a core for each store node. While the matchers were also reading [bodies](bodies-from-fills.md) at 50,000 a second, fills fell to about 600 a second, so that now waits; this was not measured again.

## What is lost

When each match entered. A resume from before the record gets an unchanged result again, and `/v1/changes` repeats every match. The simulation found the first, in 2 of 60 seeds. Its checker and the fault tests' now allow it across a rebuild.
