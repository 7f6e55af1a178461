# Short ticks or long, and what one core of log carries

`LogBenchmark` ran three log nodes, each pinned to one core at raised priority with G1, on one disk and loopback. The machine
was shared, at a load average of 30 to 45. Posts were 120 bytes, sent open loop every 2 ms, with a reader on each node. Latency
counts from the scheduled send. Each figure is one window of 10 s, and each tick length had one run.

## Tick length at 65,000 posts a second

The last three of eight windows:

| Tick, ms | Ack p50, ms | Ack p99, ms | Leader, cores | Follower, cores |
|--:|---|---|---|---|
| 2 | 8.9, 7.1, 6.5 | 44, 38, 37 | 0.95, 0.87, 0.92 | 0.61, 0.60, 0.51 |
| **10** | 12.0, 13.6, 12.2 | 59, 39, 30 | 0.57, 0.67, 0.49 | 0.51, 0.37, 0.33 |
| 20 | 20.1, 19.9, 20.6 | 40, 58, 48 | 0.55, 0.54, 0.41 | 0.44, 0.43, 0.36 |
| 50 | 39.8, 39.4, 40.0 | 70, 68, 76 | 0.35, 0.36, 0.33 | 0.36, 0.28, 0.34 |

10 ms stays the default. Going to 2 ms saves 5 ms at the median and nothing at p99, and fills the leader's core. Going to 50 ms
saves about a quarter of a core on the leader for 27 ms. This is the log's share only: routers and matchers also pay for each
tick, and were not in these runs.

## Rate, with ticks of 10 ms

| Offered, posts a second | Held | Ack p50 / p99, ms | Leader, cores |
|--:|--:|---|--:|
| 150,000 | 149,558 | 16 / 47 | 0.61 |
| 240,000 | 240,108 | 24 / 138 | 0.81 |
| 240,000 | 239,826 | 25 / 66 | 0.73 |
| 300,000 | 298,704 | 40 / 326 | 0.86 |

An earlier run, at a load average of 80 and with less time to warm up, held only about 200,000, and the writer refused the rest.
On a real network the leader sends each entry to two followers: 66 MB/s at 240,000 a second, before any reader.

## A wrong guess

The first runs showed the leader at 0.97 of its core at 65,000 a second, which looked like a cost for each entry. By thread, 45 s
in, a third of the core was the compiler, 15% our loop, and the rest Ratis and gRPC in pieces of under 10%. A log node on one
core needs about 50 s to warm up, with a p99 of 300 to 700 ms at first. Two cores should hide that; it was not measured.
