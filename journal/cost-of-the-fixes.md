# What the correctness fixes cost

Commit `164e561`, which has the fixes, was timed beside the release `8cd0e2e`. Its median wait is about 9 ms longer, and it uses no more processor time.
It also holds commit `44c6847`, which had speed work, so **the two effects are mixed**. Fixes made after `164e561` were not timed.

## The runs

```sh
bin/nearwatch --version    # builds; not timed
bin/nearwatch bench --post-rate 60000 --surge 300000 --surge-at 35 --settle 15 --measure 45
```

One virtual machine with 32 cores (AMD EPYC) and 125 GiB ran the cluster and the load generator, and nothing else. Its host had other tenants.
The commits ran in turn, in the order below, with no warm-up. No run was repeated or dropped, and each took 85 to 91 s.
All six held 60,000 posts a second, stayed healthy and had no refusal.

Waits are in ms. "Host" is the seconds that the machine's processors waited for their host.

| commit | gate | freshness p50 | p99 | max | outside the surge, p50 | p99 | acknowledgement p50 | p99 | max | host |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `8cd0e2e` | passed | 65 | 374 | 708 | 42 | 270 | 28 | 118 | 245 | 40 |
| `164e561` | passed | 63 | 173 | 484 | 51 | 148 | 25 | 53 | 128 | 2 |
| `8cd0e2e` | passed | 49 | 158 | 322 | 36 | 115 | 24 | 56 | 162 | 1 |
| `164e561` | passed | 64 | 166 | 447 | 48 | 147 | 24 | 53 | 93 | 1 |
| `8cd0e2e` | passed | 55 | 249 | 380 | 36 | 190 | 25 | 62 | 108 | 2 |
| `164e561` | passed | 65 | 176 | 432 | 52 | 156 | 25 | 57 | 152 | 1 |
| median of `8cd0e2e` | | 55 | 249 | 380 | 36 | 190 | 25 | 62 | 162 | |
| median of `164e561` | | 64 | 173 | 447 | 51 | 148 | 25 | 53 | 128 | |

These are the same runs. CPU seconds are the nodes' in the measured 45 s; results are those of the whole run.

| commit | CPU seconds | gateways | matchers | log nodes | routers | planners | results, millions |
|---|--:|--:|--:|--:|--:|--:|--:|
| `8cd0e2e` | 340.1 | 110.9 | 151.6 | 57.4 | 16.9 | 3.3 | 13.6 |
| `164e561` | 279.7 | 95.5 | 126.5 | 39.2 | 15.5 | 3.1 | 12.8 |
| `8cd0e2e` | 295.0 | 103.1 | 128.7 | 44.4 | 15.7 | 3.0 | 15.2 |
| `164e561` | 271.4 | 89.3 | 126.2 | 37.6 | 15.5 | 2.8 | 12.9 |
| `8cd0e2e` | 294.7 | 103.4 | 130.2 | 44.3 | 13.8 | 3.0 | 14.3 |
| `164e561` | 295.7 | 100.0 | 135.6 | 41.8 | 15.1 | 3.2 | 12.7 |

## What can be concluded

- **The typical wait is longer.** Outside the surge, p50 rose from 36 to 51 ms, and the ranges do not overlap. Over all samples it rose from 55 to 64 ms.
  Gateways have [lingered](gateway-linger.md) since `44c6847`, which would explain both this and the 10% fewer results. That was not tested.
- **No rise in processor time shows.** The median fell by 5%, but the ranges overlap, the last pair is level, and fewer results were sent.
- **No change in the tail of freshness is shown.** The new medians of p99 and max lie inside the release's ranges. The release's first run had a noisy host,
  which flatters the new commit. Against the release's two quiet runs, the new max is worse every time.
- Acknowledgements are no slower.

## What cannot

- What the fixes cost by themselves. A gain from `44c6847` may hide a loss from them, and that commit was not timed alone.
- Anything of a few percent, from three short runs each.
- The highest rate, since the load was fixed and left cores idle; nor the cost with several machines, long listings, the full size, or during a fault.

## Costs in availability and formats

These are the main ones, and the runs above measure none of them. Each bug's file has the rest.

| area | cost | bug |
|---|---|---|
| Writes | A node or matcher folder of this cluster that is ahead of the log, such as a clone's, stops all writes until that node is stopped. | [old logs](bug-two-old-logs.md), [history holes](bug-matcher-history-holes.md) |
| Posts | They are refused while all holders of some group are full, retries of stored posts too. | [full disks](bug-long-posts-fill-disk.md) |
| Subscribes | A gateway that starts while no router is ready refuses them. A matcher whose largest copy is over 23 MiB has less room. | [router room](bug-router-room.md), [paused planner](bug-paused-planner-kills-matchers.md) |
| The log | Two nodes with unreadable Raft files wait for an operator. A repair needs up to 32 MiB of room. | [unreadable sector](bug-unreadable-sector.md), [rotten logs](bug-three-rotten-logs.md) |
| Reads | After a leap, one with `min_position` waits for a copy to pass it. The first on a hanging disk take 1 s more. | [leaps](bug-without-known-at.md), [hung disk](bug-hung-matcher-disk-stops-reads.md) |
| Rebuilds | With a dead holder, one begins 2 to 5 s later. | [stalled survivors](bug-rebuild-stalls-survivors.md) |
| Streams | While a gateway's budget is spent, even a fast reader of a result over 64 KiB is closed. Busy streams reconnect while a group is lost. | [slow readers](bug-slow-readers.md), [cut-off gateway](bug-busy-stream-keeps-cut-gateway.md) |
| Imports | Rows that end in a delimiter which the header lacks are refused, and so is a piped table's last row without a line break. | [wrong data](bug-import-wrong-data.md), [half a row](bug-interrupted-pipe-stores-half-row.md) |
| Formats of the log | `feed-entry` 3 and `feed-checkpoint` 3: 8 more bytes a write, and 64 MB more heap at a full window. `feed-rules` 6. | [duplicates](bug-other-content-is-duplicate.md), [reused positions](bug-second-without-reuses-positions.md) |
| Records | A long chain of hyphens adds up to 15 stretches to a post, about 2 KB. | [hyphens](bug-hyphen-chain.md) |
| Folders and links | `nearwatch-cluster` 2, and new versions of links between nodes, such as `routes` 6. | [restored matcher](bug-restored-matcher-joins-any-log.md), [poison tick](bug-poison-tick.md) |

The [changelog](../CHANGELOG.md) lists every format and the steps of an upgrade.
