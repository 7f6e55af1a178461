# Speed: short ticks or long, end to end

[The log alone](log-tick-length.md) saves little by longer ticks. But routers and matchers also pay for each tick: a message, and a
call into each of about 75 engines, whose cache misses overlap only within a step.

Measured on the [rig of full matchers](speed-one-core-matcher.md): 35,000 posts a second sent every 2 ms, churn, a still hotspot,
30,000 watches. Each row is one run of 30 s, 45 s after the log nodes were restarted with that `tick_millis`, so their figures
include some compiling. The machine was shared, at a load average of 45 to 80.

| tick, ms | freshness p50 / p99 / max, ms | ack p50, ms | cores: all | 3 log nodes | router | 4 matchers | 2 gateways |
|--:|---|--:|--:|--:|--:|--:|--:|
| 3 | 33 / 190 / 426 | 7 | 4.6 | 2.00 | 0.38 | 1.34 | 0.84 |
| **10** | 36 / 58 / 107 | 11 | 3.8 | 1.26 | 0.27 | 1.44 | 0.83 |
| 25 | 42 / 82 / 148 | 21 | 2.9 | 0.89 | 0.23 | 1.04 | 0.71 |
| 50 | 67 / 124 / 185 | 37 | 2.6 | 0.76 | 0.21 | 0.93 | 0.72 |

A first run at 10 ms had ten moves in it, and gave 39 / 100 / 258 ms on 4.0 cores. The matchers' column is noisy: it should not
be lower at 3 ms than at 10.

Ticks of 3 ms gain 3 ms at the median, since frames to the gateways go every 25 ms anyway. Their tail was the log's: acknowledgements
had a p99 of 331 ms. Ticks of 25 ms save a quarter of the cores for 24 ms at p99, and 50 ms saves little more.

10 ms stays the default, because the wait comes first and the matchers were under 40% busy. A cluster that is short of cores should
take 25. Some of the routes' thresholds are counted in ticks, so it then notices a lagging route later.

## Where the time goes at 10 ms

Of the median's 36 ms, 11 pass before the acknowledgement. A matcher had applied a tick 10 to 40 ms after the log stamped it, in spot
readings. The rest is by design and was not timed: up to 25 ms for a frame, and up to 10 ms for the gateway's pass over its streams.

A matcher's samples at 60,000 posts a second: 59% in the engine, of which cache warming was 23 points; 11% narrowing; 5% chores;
about 6% TLS and sockets. A router's: 69% in the table, and 16% sending. A gateway's: 24% in the kernel's socket write, 14% parsing
posts, and 11% serving streams.
