# Lingering, so that results share a write

## The problem

On eight machines, client streams were three quarters of all packets, and each packet also cost the network's tunnels. In a local profile, `flush` was 51% of a gateway's samples,
and rendering the results 3%. The gateway made 26,000 writes a second for about as many results. In a surge a stream was written once for each frame of each matcher that had news for it.

A gateway merged writes only once its own thread was full. On a shared machine that is too late, since the matchers and the tunnels are starved first.

## Options

The rates are calculated for a stream with 6.4 results a second at random times, and a longest wait of 100 ms.

| option | writes a second | verdict |
|---|--:|---|
| Write at once | 6.4 | This is what it did. |
| Keep writes 100 ms apart | 5.5 | This is the option that [the floor](gateway-floor.md) rejected. |
| Write at multiples of 100 ms | 4.7 | Not built. |
| **Hold the first news for 100 ms** | 3.9 | Chosen. It saves the most for the same longest wait. |

A fixed time would make an idle gateway slow. These were the ways to set it, of which only the last was built:

- **By the matchers' lag.** It acts only once results are already late.
- **By the machine's load.** A gateway with three streams would then delay them and save nothing.
- **By the writes' share of the thread, over the thread's spare time.** Time spent waiting for a processor is not spare. This has no threshold, and it is nothing with few streams.

## Measured

One gateway with TLS had two cores of a busy shared AMD EPYC, and four matchers, the other nodes and the load generator had four more. Each column is one run of:

```sh
bench --seed 5 --subscriptions 200000 --load-post-rate 20000 --post-rate 15000 --churn 300 --reads 250 --checked 2500 --watched 125000 --connections 2500 \
  --progress-ms 500 --surge 40000 --surge-per-connection 40 --settle 20 --measure 25 --surge-at 32
```

| | before, profiled | linger alone, at 100 ms in place of 150 | before, again | all changes of this entry and [trunks](delivery-trunks.md) |
|---|--:|--:|--:|--:|
| `write` calls a second, steady; in the surge | 26,000; 33,500 | 19,200; 22,600 | 21,700; 32,700 | 19,600; 23,200 |
| gateway's cores, steady; in the surge | 1.06; 1.66 | 0.99; 1.44 | 0.92; 1.59 | 0.90; 1.14 |
| gateway's CPU seconds | 33.7 | 31.1 | 31.6 | 25.6 |
| freshness p50; p99, ms | 61; 228 | 70; 150 | 51; 174 | 64; 164 |
| p50 outside the surge | 34 | 61 | 31 | 66 |

The last two columns ran one after the other. The last also has the collector's concurrent refinement turned off, which was 0.04 cores when steady and 0.08 in the surge.
So the gain is in the surge, and the price is about 30 ms at the median outside it. One more run with the linger had a p99 of 715 ms, beside acknowledgements of 361 ms at p99.

With 100,000 in the surge, `progress` every 50 ms, 30,000 posts a second and eight matchers, the four cores were overloaded. Writes in the surge fell from 25,300 a second to 16,200, but the gateway's CPU seconds
only from 27.5 to 26.7. The p99 was 712 ms before, and 342 and 622 in two runs after. The second of those failed the gate, for 429s left over from a slow start.

On thirty matchers, with the linger and the trunks among other changes, gateways went from 5.2 cores to 4.9 and the p99 from 287 ms to 187. One gateway's linger was 15 to 32 ms there. On eight machines it was mostly 15 to 150.

## Wrong guess

I expected a third fewer writes to save a third of the time. Most streams have a result only every 150 ms, so a short linger saves few of their writes. And a result that has waited is no longer in the processor's cache.
Halving a steady gateway's writes would take a linger of about 150 ms, which is the whole target for freshness.

## Smaller changes from the same profiles

| change | what it was | afterwards |
|---|---|---|
| A frame's watches are looked up 16 at a time, so that their cache misses overlap | reading frames was 17.6% of a surge's samples | 13.1% |
| A pass looks at 300 late copies on average, and not at all of them | 7% of a gateway on eight overloaded machines | not measured |
| A stream's served position comes from what it has waiting, and not from every watch | 5% there | not measured |
| A stream remembers the group that it waits for | `sendProgress` was 12% there | not measured |
| A copy knows its requests, so dropping it does not scan all the matcher's | 5% of a matcher there | not measured |
| A batch is refused at its first line while the log is behind, as it already was for the matchers' lag | | not measured |

A batch that starts while a valve is open may still be parsed and then refused, if another has closed the valve meanwhile. Letting it in would change what the valves were tuned on, so that stays.

## Watches that are asked again

Any watch that waited for an answer stopped `progress`, and the stream then left its cut. If groups changed copies in turn, one was always waiting, and `progress` never came.
Such a watch is exact through a known position, and now holds back only `progress` past that. `TrapsTest.watchesThatAreAskedAgainInTurnDoNotPutProgressOffForEver` failed before the change.

## Left

- A group that is `t` late still gives `progress` after up to `2t`. Getting back to `1.5t` takes a second standing cut, and a third version of each busy watch.
- On eight machines that were a few hundred ms behind, one gateway changed copies about 280 times a second. At about 50 watches a change, that is more requests than the 10,000 events a second that it sent.
  Whether a smaller allowance for leaving late copies would help there is not tried.
