# A rebuilt group begins asleep, and joins at the present

## The problem

At full size two matchers lost their disks, and 68 of their 96 common groups had no copy until the load ended. Everybody's writes waited up to 158 s, on machines that were mostly idle.
On one machine, with a router that may run for 35% of the time, three causes showed:

1. The subscriptions began awake, with unbounded reaches, and could not sleep until their copy was live. The awake rose sixfold, and the candidates tenfold.
2. The copy began where the store had answered, and the matcher read the whole feed from the group's birth to there, for each group.
3. It then replayed through the routers' spare time, at 1.2 times the feed's speed.

[Served copies fell into that replay](bug-served-copy-waits-for-replay.md), and [fixed pairs](spreading-second-holders.md) made the loss large.

## The floor

A sleeper needs its subscribe and nothing else. So the least work is to read each subscribe from the store once, and to wake the watched, who are 3.5% in `market`. No post has to be read or routed for the group's past.
For 3.6 million subscriptions that is as many scattered reads of the store, and 126,000 wakes. At the 15,000 wakes a second that a warm store did at full size, those take 8 s.

## The options

| option | result |
|---|---|
| Begin asleep, and replay as before | Tried earlier. Groups had no copy for 70 s with two slow survivors, against over 80. Those that subscribe meanwhile are awake, and a tick costs a router nearly as much for a few groups as for all |
| The same, with 32 ticks in the router's hand | 73 s |
| Open the route at the birth with an empty engine, and add the sleepers as they come | On paper. Its summary would be too narrow for a holder that is further on, and has woken some |
| A flag in the step `Rebuild`, and a second step when the group is made | On paper. The plan's format changes, the planner is in the way of every rebuild, and a group whose maker dies needs a new step |
| **A record after which the whole group is asleep** | Built |

A sleep already makes a subscription's past void. A sleep that names nobody does that for the group, so a copy that has seen no post is equal to all others there. Nothing has to be agreed beforehand:
any holder may write one at any time, also beside a copy that was begun the old way before the finalize. The log takes none for a retired group, so the record also proves that the group still exists.

Two details keep the copies equal. The sleep acts at the end of its tick, since a later newcomer of that tick would need the tick's posts. And it clears the notes of use, which a revision would carry on.

The matcher follows the feed by a new service, `feed-searches`, which has a byte for each other record. The whole feed would have been 30 MB/s more from the log for each holder.

## Who writes the sleep

My first build let a holder that had met another's sleep leave the group to be fetched. A simulation in which the first holder could not go live showed the fault: it said "later" for ever, and the second waited.
A slow survivor would do the same. Now neither waits. A second sleep costs one more wake for each watched result, and the holders begin with different groups, so with many groups most are fetched before it comes to that.

## Figures

Six matchers, three store nodes and `bench --shape market` on four cores of a machine that other work crowded. Two matchers lose their disks, and two survivors have a fifth of their time for 20 s. One run each.

| | subscriptions | groups rebuilt | without a copy | awake, before and at most | the longest write, from 15 s after the slow time |
|---|--:|--:|--:|--:|--:|
| Before | 1 million | 31 of 100 | 71 s | 55,000 and over 320,000 | 17 s |
| Now | 1 million | 7 of 103 | 9 s | 55,000 and 76,000 | 36 s |
| Now | 400,000 | 10 of 102 | 3 s | 23,000 and 32,000 | 0.1 s |

In the second run the machine's load passed 100, and writes fell off half a minute after the last group was back. So its 36 s say nothing either way. The new runs have the spread pairs too, and so rebuild less.

## What it costs

A watched result now comes back by a wake, which asks the store twice, where a fill asked once. With `awake_seconds` 0, or a reader of `/v1/changes`, that goes for all. A group is not served until the log has taken its sleep.
The old way stays for the time before the finalize.

## Found on the way

The store was asked "at or past" the last position of an extent. In a lane that was split by position, that lies before the group's birth, so a store node that lagged could have given a subscription that had ended. The start is now passed by itself. This is from reading, and was never seen.

## Tests

`RebuildsTest.aGroupJoinsAtThePresentAndDrawsNoPostsUntilItIsWatched`, `aGroupComesBackBeforeAnUpgradeIsFinalized`, and two in `SleepsTest`. `trapCopiesThatReadTheStoreAtDifferentTimesAgree` now expects the one more wake.
