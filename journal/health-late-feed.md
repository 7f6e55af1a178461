# Healthy while the feed is late

## The problem

"Results are at most 2 s behind while `healthy`." When the feed reached every router steadily but late, no node thought itself behind:
each compared itself with its upstream. Only the gateway could tell, and it was slow to. It learned the feed's end from its own
writes, counted a lag only once it was 2 s, and told itself through the roster, a second later.

## Options

| option | verdict |
|---|---|
| The age of ticks, by their wall time | Not built. It needs clocks that agree. |
| The log's position in the roster, with its age | Not built. It needs no new traffic, but is up to a second old, so a sure bound would call a lag of 1 s unhealthy. |
| The old measure, read directly and with a lower limit | Not built. A gateway that takes no writes never learns the end, and a copy that stands still had no lag. |
| **A barrier every 200 ms, and a proof that lasts 1.8 s** | Chosen. Each gateway sends the leader five small requests a second. |

A barrier is timed from when it was asked for, so every delay makes the gateway doubt, and none makes it trust.

## Numbers

In simulation, the delay of one kind of link grew by 250 ms a second to 4.5 s, with nobody reading and a stream of all subscriptions
on each gateway. The oldest result under a gateway that said `healthy`, in ms, over seeds 1 to 30:

| late link | before | barriers | and waiting for watches to resume |
|---|--:|--:|--:|
| log to router | 8,940 | 1,760 | 1,760 |
| router to matcher | 4,080 | 1,740 | 1,740 |
| matcher to gateway | 10,100 | 7,240 | 1,720 |

I had assumed that a group is served as far as its copy has come. On a slow link that is false after each change of copy, until the new
one has answered the watches, and the three seeds of `LateFeedTest` happened to pass. A group now does not advance meanwhile.

My first test judged a stream by its `progress`. With barriers that was still 2.1 to 2.5 s behind in 4 of the 60 runs with a late feed,
whose results were all fresh. The likely reason is that each split leaves a gap as long as the lag, and gaps that overlap leave no
position to name. Counting streams' `progress` in health was not built, since one slow reader could then turn it.

## What the proof missed

A reading of the code found two holes. A group that was split while the gateway's plan was late counted as fresh too soon, and a group
that stood still while *any* watch resumed never advanced if new ones kept coming.

A probe on six machines then found a third, by polling `healthy` beside streams of its own. After a power cut of every machine, 25 of
6,261 healthy answers came while a reopened stream still had no first result, for up to 2.3 s after `healthy` and 29 s after its request.
The proof counted only watches that had once had an answer. The matchers were caught up, but had every client's first results to send.

| option | verdict |
|---|---|
| Count unanswered watches in their group too | Not built. It leaves the same hole for a wide stream's watches that have not started, for results held for a crowd, and for those that wait in the gateway. |
| **Ask each stream what it has not sent** | Chosen. Its backlog already knows its gaps and unsent changes, so this replaces the counting in groups, and costs a look at each stream ten times a second. |

I had kept streams out of the proof for fear of slow readers. A stream is now excused for as long as its reader holds it up.

## Flapping

In 100 seeds of 60 s with moves, splits, merges, jumps of every clock and a feed that rests, the proof never lapsed in 600,000 looks.
That run found an older flap, in 21 looks of 15 seeds: a group that is split or merged just after a move is withdrawn by a matcher
whose status does not list it yet. A withdrawn copy now counts for a second more, which is no longer than the roster would have
listed it. One seed remains, in which a log node is "catching up" for half a second.
