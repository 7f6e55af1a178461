# A stream that opens amid 10,000 stalled readers waited over 2 s

**Found by** a model testing the known bugs.

**How it shows.** 10,000 readers of 50 large results arrive within 2 s and never read. One of another user's new streams, of 500 subscriptions, gets its first results after 2.4 to 3.7 s. On three cores
of a machine that was overloaded, it took 4.1 and 6.6 s with the present budgets, and 7.2 s before them.

**Cause,** as first guessed from the nodes' figures, sampled about every second.

- While the crowd arrives, the matcher sends about 1,000 first results a second, against over 30,000 afterwards. Credit returns only after every waiting stream's turn, so that is probably what paces it.
- The matcher answers the oldest, the newest and the narrowest stream's watch in turn. A wider stream in the middle of the crowd is none of these.
- Each stalled reader asks for all its 50 watches before it is known to be stalled, and together they fill the matcher's limit on watches. That would explain why a stream is sometimes closed before its first results.

**What failed.** Giving the third turn to the width with the fewest waiting watches, and not to the narrowest. The slowest stream took 2.2, 2.3 and 2.8 s, and one was closed and tried again in each run.
It also lets a crowd of many different widths go before single watches. It was not kept.

Asking for one watch of a new stream at first, and for the next 64 only once its reader has taken that result. The crowd then held about 8,000 of the matcher's watches for most of its arrival, where it
asks for 500,000 now. But the slowest stream took 5.5, 3.8 and 3.6 s on four cores, against 6.6 s in one run without. Unsealing every watch's ids off the loop as well gave 4.3, 2.2 and 3.2 s. Neither was kept:
the first costs every stream a round trip, and the second puts narrow streams behind wide ones.

**What a profile showed,** with the first of those two. The gateway's one event loop never waits for four seconds. While the crowd arrives, about 40% of its samples unseal the 500,000 ids, in code that
is not yet compiled, and most of the rest take connections in and parse requests. It also stands for 0.6 s of collections. Each turn of the loop reads every socket that is ready, so a round trip to a matcher takes
several long turns. So the guess that credit paces the crowd was half right: credit is late because the loop is full. What is left is to do that work faster or on more cores, or to refuse new streams
while a loop is full, which refuses the bystander too.

**Test.** `StalledReadersTest.aStreamAmidAStalledCrowdDoesNotWaitForItWhileCreditIsSlow`, which was a known bug.

Run again later on three cores, one of 27 streams took over 2 s, namely 5.7 s. Both failed attempts changed the order of the work, and the profile says that there is too much of it.

## The fix

The second attempt was right but incomplete. It is back, with three changes.

- **A new stream is on trial only while 1,024 requests are queued**, so it costs an ordinary stream no round trip. Counting the gateway's unanswered watches would not do: those of a dead or late group
  would put everyone on trial. So each frame says how many requests the matcher has taken up.
- **Trials queue apart at the matcher**, and have every second turn. A reader that has passed its trial no longer waits behind the crowd's trials again, once for each of its batches.
- **First writes queue apart in the gateway.** While the crowd fills the budget, a window is 4 KiB, so 500 results take 25 turns. Each went to the back of the crowd's queue.

| slowest of about 45 new streams, s | |
|---|--:|
| before | 4.6 |
| trials alone, under a profiler | 4.4 |
| all three | 3.1; 1.6; 2.2; 2.9; 1.9; 2.5 |

**So four of six runs still passed 2 s**, and none was on a quiet machine. This one had a load of 110 to 200 on 32 cores, and the gateway's one loop got about a quarter of a core. Stamps show what is left: while the crowd arrives, a turn of the loop takes in 1,000 connections in 330 ms, and the stream needs four turns.
No stream was closed, since the crowd no longer fills the matcher's places.

## A mass reconnect is the same bug

After a gateway's loss, reconnected streams waited up to 4.6 s, kept ones 2.4 s, and a call on a new connection 3.6 s behind [10,000 handshakes](gateway-second-long-writes.md). The survivor's loops, or its threads for handshakes, have
some seconds of work, and a newcomer in the middle cannot be told from the crowd. That is a limit of capacity, which the guarantees state. It was not run again, since it takes several machines. The test above shows the wait in the middle of a crowd, though of one that stalls. No test shows the queue of handshakes, whose length is a matter of the processor's speed.

## Still open

Three more runs on three cores of a busy machine each had one stream of about 50 over 2 s: 3.1, 2.9 and 3.2 s. The test's crowd was too small to show that. Trials queue in order, and credit lets only so many through in a round trip.
So the wait grows with the crowd times the delay. In simulated seconds, for a stream of 500 watches:

| delay of requests | alone | amid 2,000 | amid 10,000 |
|---|--:|--:|--:|
| 0.2 s | 0.4 | 1.0 | 4.3 |
| 0.33 s | 0.5 | 1.7 | 10.0 |

No order helps a stream in the middle, since nothing tells it from the crowd until its trial. More credit would, but it is late because the gateway's loop is full. That was not tried.
`StalledReadersTest.norDoesItForALargerOne` is the known bug.
