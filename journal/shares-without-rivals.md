# Writes that were held back for nobody

## The problem

With [fair shares](fair-shares.md), a surge on one machine had a p99 of 460, 132 and 1,477 ms, where it had had [97 to 112](speed-against-0.3.0.md). On 300 matchers that were 10% busy, acknowledgements had a p99 of 393 ms, against 102.

## What we saw

A first run on 16 cores did not show it: its surge had three requests held. A surge of 600,000 did hold writes, but it filled the cores, and was as late with holding switched off below 0.8 s of lag (1,830 ms against 2,014).
The first seconds of that pair, while the matchers were cold, told them apart:

| one run each | as it was | no holding |
|---|--:|--:|
| acknowledgements' p99 in the first three seconds, ms | 1,710; 1,541; 970 | 337; 164; 85 |
| freshness p99 in those | 1,476; 1,469; 939 | 1,256; 1,003; 350 |
| loading a million subscriptions, s | 9.2 | 7.8 |

The lag was 60 to 300 ms meanwhile, and up to 85 connections each owed a sliver. **A client that has to wait opens another connection, and each was a rival.** So one program was paced to 120 ms for its own sake.
A keyed run has no such rivals, so the 300 matchers had another cause. That one was found by reading, and shown only in the simulation: among so many, one is always full, as in a move, and each of nine gateways had a ninth of its time for a budget.

## Who is a rival

| option | verdict |
|---|---|
| Without keys, everybody is one writer | A flood would make all others 0.8 s late |
| A caller may keep the rate that it had before the lag began | Not built. It would help several tokens in a surge too, but a paced flood soon looks usual |
| Without keys, one account for each length of write | The least code, but a greedy connection would get its like refused |
| **An account for each connection, pooled by length of write** | Chosen. A pool is one writer, with one starting price, trust and overdraft |

## Each change

These are worst waits in ms, in `FairShareTest`. Each column has those before it.

| without keys | before | one writer for each length | pools | a write must fit its room | the fair level only for writers |
|---|--:|--:|--:|--:|--:|
| a surge, behind a log that takes 200 | 831 | 410 | 220 | 220 | under 300 |
| beside a flood of 900-byte posts | 233 | 233 | 159 | 159 | 144 |
| beside one of 16 KB posts | 832 | 832 | 706 | 190 | 170 |
| beside 64 connections of short, dear posts, after 20 s | 15,291 | | | 1,857 | 1,174 |

The last row was a hole that nobody had seen: each connection had an overdraft of 3% of a node, and 64 took twice what there was.

| | before | now |
|---|--:|--:|
| a lone writer on nine gateways, beside one full copy: requests of 1,500 that waited | 586 | 8 |
| a slow copy's lag in a bulk load, through one gateway and eight, s | 51; 51 | 1.8; 2.5 |
| a load that no bill shows, s | 34.5 | 14.1 |

The first 586 were counted without the test's nine idle matchers, which the old budget did not look at.

## Wrong guesses

- **A lone writer's budget as a flat 0.8 s.** Its gateway's part of that still left 61 requests waiting. All of it let twelve gateways run up 4.7 s. The floor now goes by the time that the busiest role has to spare.
- **Fitting writes to the room, before there were pools**, helped one flood (832 to 402) and hurt another (233 to 353).
- **An overdraft as an amount**, in place of once. Writes with no bill cost nothing, so all got in, and the lag reached 295 s.
- **Counting a writer from its request.** One that waited 4 s was forgotten after 2, and the flood got a lone writer's aim.

## On real processes

A quiet machine of 32 cores, seed 7, in turn with 0.3.0:

| | 0.3.0 | now |
|---|---|---|
| the surge's p99, ms | 161, 197 | 136, 92 |
| its acknowledgements' p99 | 52, 65 | 49, 47 |
| loading a million, s | 5.6, 5.5 | 6.2, 5.9 |

The bad runs had a slower host, on which 0.3.0 had 254 to 592, and their build was not run here. So this shows no more than that the tail is back where it was.

`market --scale 0.025 --rate-scale 0.25 --surge 0 --flood 8` stored 27,700 of the flood's posts a second. The others had a p99 of 257 ms, a max of 381 and no refusal, in one run. The 300 matchers were not run again for this entry.

## Left

- **Without keys, a flood of short posts counts as a bulk load.** Others are not refused, but are about 1 s late, and in the simulation up to 4 s in its first seconds.
- Several tokens near capacity are still paced to 120 ms, which cost the load above a sixth of its speed.
- A load that no bill shows is noticed by its lag, and its queue is longer by then. At four times the capacity the first peak is 40 s.
- With full routers, the 300 matchers were 5 to 20 s late, not 0.8. The cause was not found.
