# A returning log node was sent its entries again and again

**Found by** the run of `market` at full size. The loss of the log's leader cost 2.3 s. Its return cost writes 7.9 s and changes 15 s, and raised the new leader from 1.1 to 1.5 cores, all off its loop.

## How it showed here

On the loopback a link is never the limit, and an earlier try had not got the stall. So `LogBenchmark` can now cap what each node sends (`Uplinks`), has readers of the whole feed, and times how far the last of them lags.

    unshare -rn sh -c 'ip link set lo up; java -Dreaders=5 -Duplink=850 -cp TEST_CLASS_PATH \
      org.nearwatch.raft.LogBenchmark DIR 16 20 60000 160000 160000 lose 160000 return 160000 160000 160000 160000'

The node was away for 20 s, and was still not ready 50 s after its start. Readers lagged by up to 6.8 s. The leader's log had scores of lines that said `received INCONSISTENCY reply`, each a few entries on from the last.

## Cause

Ratis keeps up to eight requests of 4 MB on their way to a follower. At a refusal it forgets them, and sends again from where the follower was then. Two things make that last:

1. The requests that were on their way still arrive, and each of those that is refused moves the sender back again.
2. A follower that catches up commits each entry as it comes, and Ratis refuses a request whose first entry is committed. So **every repeat is refused, and brings more repeats**.

One refusal starts it. In that run the first came when the channel to the returned node was replaced, with requests on it. Once the list is empty, heartbeats also name the last entry sent. They have their own connection, overtake it, and are refused too.

The leader then reads, encrypts and sends at the speed of its link, while the follower gains hardly more than the feed grows. Writes and readers share that link.

That this was the cause at full size is inferred. It fits the extra processor time off the loop, but that run's logs were not kept.

## Fix

`Flight` knows by the call's id whether the last request with entries has been answered.

- After a refusal or a broken stream, requests go one at a time until one is taken. So nothing is sent again while it is on its way.
- A heartbeat names no entry while a request is unanswered.
- A follower that is more than 16 entries behind the commit also gets one request at a time. That leaves 4 MB at most ahead of a new entry, on the link and the network's thread, where there were 32.
- But its next request goes anyway once the log has committed half as many entries as the last one held. So it is offered at least twice the log's pace.

`-Dreaders=2 -Duplink=500`, with `30000 80000 80000 lose 80000 return 80000 80000 80000`. Each node had one core, of which the host withheld up to half. One run each, so go by the counts.

| | Refusals in the logs | Most on the loopback in 10 s, MB/s | Ready |
|---|--:|--:|---|
| Before | 96 | 90, and over 80 for 30 s | 30 to 40 s after its start |
| No repeats | 20 | 76 | 20 to 30 s |
| And one request at a time when far behind | 14, of which 1 in the return | 67 | not after 40 s |

With all three nodes up the loopback carries 63. Most of the remaining refusals followed elections.

**The waits show nothing either way.** Acknowledgements took up to 0.7 s in the first row's return. The other two each had an election during it, and so up to 2.6 s. Every run also had elections with no fault, so I put those down to the host, but did not prove it.

**One request at a time was too slow.** In the last row the follower got about 13 MB a second, and the feed grew by 11.5. Reading a segment, sending it and syncing it no longer overlapped, and Ratis cuts a request short if the reading takes long. Hence the last rule.

## Options

| Option | Verdict |
|---|---|
| Drop the refusals of requests that were sent before the last one | Not built. Ratis would still forget the rest at the first, and repeat them |
| Let the follower answer a repeat with success | Not built. It would edit requests on the path on which every acknowledgement rests, and leave the first round of repeats |
| Cap the catch-up at a multiple of the feed's rate | Not built. A follower that becomes needed for a majority must not be paced by a feed that waits for it |
| One request at a time | It may never catch up |
| **That, or twice the log's pace if it is more** | Kept |

## Wrong guesses

- That the catch-up was merely too quick. It was too slow, and wasteful.
- That `Shedding` was at fault, by keeping readers on the leader while a node is away. Two nodes must carry them then, so it is right. But they [did not share them evenly](bug-readers-crowd-one-log-node.md).

## Cost

Beside a light feed, a follower that is far behind gets at most 4 MB for each round trip and sync. At 50 ms that is 80 MB a second. If a request is never answered and its stream does not break, the next waits 3 s.

**Tests.** `SenderTest.afterARefusalNothingIsSentAgainWhileItIsStillOnItsWay`, and `FlightTest`.
