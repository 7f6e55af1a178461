# `market` in full, a second time

## The question

**Do the changes that [the first run](where-the-time-goes.md) called for shorten the waits on separate machines, and what does a gateway or the log's leader cost if it is lost in the surge?**
That run found machines that mostly wait, a store that is the largest role, and a wake of 160 s with 64,000 page faults a second. One machine of 32 cores shows none of the three: its cores are full, its hops
take no time, and its tenth of the posts fits in memory. No cluster with a store has yet lost a gateway or a log node at this size.

The cluster is the same, and is the smallest that holds the data: 12 store nodes of 4 cores, 18 matchers of 3, 6 gateways of 3, 4 routers of 2, 3 log nodes of 3, and 6 load machines of 4.

## The run

It had commit 3bea03f6, seed 101 and the first run's command (`reports/market-0.6-second`). **The gate failed, and the first question is not answered**, since the run never reached a steady state.

The bench waits 3 minutes for the million watched results to wake, and then begins. The first run needed 160 s. This one made 2,500 fills a second, and so began with about half of them still waiting.
Under traffic the store made 3,500 a second, against the 1,200 that the traffic itself needs, and had not caught up 140 s later.

| | first run | this run |
|---|--:|--:|
| Freshness p50; p99, ms | 208; 661 | 353; 63,254 |
| The surge's p99, ms, which needs no old posts | 679 | 938 |
| Reads of the unwatched, p99, ms | 322 | 15,272, and 44,032 got 503 |
| Cores in use; the store's | 32.5; 12.6 | 33.4; 14.9 |
| In the wake, of the store's 48 cores: computing | 23.5 | 6.6 |
| Waiting for the disk | 2.7 | 5.3 |
| Idle | 12.8 | 22.1 |
| Withheld by the hosts | under 2 | 9.1 |
| Major page faults a second | 64,000 | 46,500 |

**Why the wake was slow, as far as I can tell.** The store was not busy: it waited for its slowest nodes.

- These machines drop idle files from their page cache. Ten minutes into loading, a node with 4.5 GB of files had 1.6 GB cached and 12 GB free. So the faults were never a want of memory, nor read-around, which was my guess.
- Five nodes had 10 GB cached when the wake began, with 6 to 7 GB in huge pages, and took 450 to 1,500 faults a second. The other seven had 3 to 5 GB cached, and took 2,000 to 6,300. Why they differed is not known.
- The hosts withheld 0.9 to 2.1 cores from six of the twelve. On the worst disk a fault cost 0.25 ms, and on the best 0.02.
- A question needs every shard, and four sound nodes were three quarters idle meanwhile. So the pace was that of the slowest copies that were asked.

I cannot rule out that a change to the store since 8a3a5315 made a cold question dearer, such as its larger segments. That needs both builds on the same machines, with the cache dropped.

**What to try.** Ask the copy of a shard that answers soonest, as writers now do with gateways. Read a cold segment's index in one pass when a backlog begins, since 4 KiB at a time brought in only 217 MB a second over all twelve nodes.
And a backlog of wakes should not starve reads of the unwatched, which it did here.

### A false alarm

The gate also reported 20 matches with wrong content. **That was the bench's fault.** A post's expiry counts from the run's beginning, on which the shares agree through the cluster. Two shares heard it seconds after the others had begun to post,
and judged those posts' expiries by a beginning that was not yet set. Only those two reported any, and both began to while they were still waiting. The three examples that the report keeps have the right text, place and distance, and expiries that lie
as far apart as their numbers require, to the millisecond. The other 17 were not kept. The check now waits for the beginning (`AnswerParserTest`).

## A gateway and the log's leader are lost

Once the store had caught up, the cluster took the lighter second round of the first run (`reports/market-0.6-second-faults`). The gate passed, with `--faults`.

| the longest wait, ms | a write | a stream |
|---|--:|--:|
| Before any fault, with most of the surge | 825 | 1,895 |
| A gateway goes silent as the surge ends, for 21 s | 2,188 | 2,755 |
| It returns | 956 | 1,041 |
| The log's leader goes silent, for 16 s | 1,907 | 4,480 |
| It returns | 2,808 | 3,171 |

The aims are 1 s and 2 s, so both faults miss them. The bench itself waits 0.6 s and 1.5 s before it leaves a silent gateway. Streams stayed 1 to 3 s late from the leader's loss to the run's end, 30 s later, and the longest waits were
for expiries. I did not find out why, nor why the return delayed writes more than the loss.
