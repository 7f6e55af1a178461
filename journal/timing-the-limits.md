# A benchmark of the limits

The collapses of 0.6.0 were found at full size, where one try costs half an hour of loading. `bin/time-limits` puts a slow node of each role, an overload and a double loss into one run of five minutes on 32 cores.

## Choices

- **One loading for all cases.** Three runs with a loading each would take 13 minutes a build. The price is that a cluster which has not recovered from one case spoils the next, so the mildest comes first.
- **A slow node is frozen for 10 ms in every 20.** Fewer processors would slow the whole machine, and busy loops beside it would leave its share to the scheduler. This proved too mild: at 36,000 posts a second no node needs half of its time,
  so every build passes. Hosts that withhold cores do so for far longer at a time.
- **`--then-faults`** lets a run at full size be strict in its measured time, and take faults afterwards. With `--faults` the gate excuses every wait, so no such run could show that it passes.

## Figures

Three runs each, with seed 401 and `PLAIN=1`, on a quiet machine of 32 cores. The builds did not take turns. Each cell is the longest wait in seconds, as write / change. Every run passed the gate's checks of answers.

| | before, 5c9e1ee8 | with the credit, the first new door and one sweeper, 663a82a0 |
|---|--:|--:|
| Any slow node | 0.3 / 0.5; 0.2 / 0.3; 0.2 / 0.3 | 0.2 / 0.3; 0.2 / 0.2; 0.2 / 0.2 |
| The overload | 31 / 33; 34 / 37; 31 / 47 | 27 / 27; 32 / 32; 20 / 20 |
| Seconds from its end until no wait is over 1 s | 28; 30; 37 | 22; 23; 18 |
| Reads that got 503 | 134; 373; 962 | none |
| The double loss | spoiled by the overload | spoiled in two runs; 0.7 / 0.9 |

**The credit alone did not end the overload's waits, which was my wrong guess.** It ended the starving of fills: a change now shows as soon as its write is acknowledged, and no read fails. But only 140 to 320 of 1,500 batches were refused.
[The door](door-by-reports.md) never shed withdrawals, nor keyless posts at their usual rate, so they filled the bench's 256 connections, and everything else waited behind them.

The bench drops only posts that get 429. It sends withdrawals again until they are stored, and at five times the rate those alone are about all that this log can take. So the longest wait includes a backlog that no door can remove.

## With the later door

Commit fda73ab5 sheds withdrawals too. The same three runs gave:

| | fda73ab5 |
|---|--:|
| Any slow node | 0.3 / 0.4; 0.1 / 0.2; 0.1 / 0.2 |
| The overload | 27 / 27; 23 / 23; 23 / 22 |
| Seconds from its end until no wait is over 1 s | 16; 17; 18 |
| The double loss | 0.2 / 0.5; 0.4 / 0.4; 0.5 / 0.5 |

**So the overload still misses its aim here**, though the door's model meets it. 400 to 620 batches were refused, and the median wait still grew by 2 s in every 5. Where they wait was not traced: the bench's own backlog of withdrawals and
the gateway's lookups are both outside the door.

## The one-machine `market`, in turn with 0.6.0

Both builds ran under fda73ab5's bench, with seed 409. The figures are in the [manual](../docs/performance.md#with-a-store). Each passed one run of three, and the ranges overlap, so **no gain is shown there** but in the log, whose processor time fell from
46 to 47 s to 40 to 44. The surge fills that machine's cores, and nothing here made it cheaper.

No change was timed by itself on quiet cores. Each one's own figures are from a model, a simulation or a microbenchmark, and are in its entry.
