# The bench counts the door, and asks for what nobody watches

## The problem

With a store, 0.5.0 could show a p99 of 1 s while the surge's newcomers got 429 and waited 25 s. Freshness has samples only for
subscriptions that got in, so refusing more of them made the headline better. The bench also read only watched subscriptions, so a design that
keeps no result for the others could have been slow or wrong for 39 of 40 without its showing.

## The headline

| Option | Verdict |
|---|---|
| Add a sample to freshness for each checked newcomer | Not built. The surge has about 1,000 of them beside 50,000 to 63,000 changes, so a wait that hits half of the newcomers would stay under the 99th percentile |
| Add a sample for every newcomer | Not built. 375,000 subscribes would hide the changes instead |
| The worse of freshness and first results | Not built. A first result may include a fill and a new connection, and has an aim of its own |
| **The worse of freshness and the subscribe's acknowledgement** | Chosen. It needs no weights |

A cluster could still move the wait to just after the acknowledgement. So the max and the gate's 2 s also cover first results, whose p99 stands beside the headline's.

## The unwatched

Half of the reads go to a pool of unwatched subscriptions, drawn without repeats, so that no cache helps. A second pool gives 200 late watches a
second. Each has its own connection for 2 s, and closes only at a `progress` past all that had been seen by then: closing by the clock would drop
just the slowest samples. About 1,000 of each pool are checked. A planted bug that only reads of the unwatched meet fails the gate, and so does one for late watches.

A late watch is always a subscription's first. Nothing measures one that is watched again after a long pause.

## The baseline

One bench drove both builds in turn, on an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. Each had 14 matchers, 4 store nodes, 2 routers and 2 gateways. There was no warm-up run.

```sh
bin/nearwatch bench --launcher BUILD/bin/nearwatch --shape market --stock-rate 85000 \
  --settle 10 --measure 30 --surge-at 22 --seed 31
```

fe05ddbf is 0.5.0. d303bb3e has most of 0.6.0's fixes, and neither alerts nor any work on speed. A run takes about four minutes, and the time ran out before the third of d303bb3e.
The columns are in the order of the runs, and waits are in milliseconds.

| | fe05ddbf | d303bb3e | fe05ddbf | d303bb3e | fe05ddbf |
|---|--:|--:|--:|--:|--:|
| Gate | failed | failed | failed | failed | failed |
| Headline p99, which is the door's | 25,689 | 27,133 | 24,586 | 25,778 | 22,848 |
| Max | 26,279 | 27,879 | 26,964 | 26,537 | 23,828 |
| Freshness p50 | 678 | 492 | 592 | 830 | 2,075 |
| Freshness p99 | 4,613 | 5,057 | 3,793 | 6,508 | 6,899 |
| Freshness max | 5,370 | 7,122 | 4,923 | 8,253 | 7,469 |
| First results, p99 | 25,787 | 27,229 | 24,676 | 25,980 | 22,955 |
| Refusals after loading | 839 | 810 | 749 | 771 | 698 |
| Reads of the watched, p99 | 1,444 | 4,445 | 2,920 | 3,618 | 4,415 |
| Reads of the unwatched, p99 | 1,444 | 4,440 | 2,921 | 3,606 | 4,420 |
| Late watches, p99 | 911 | 1,148 | 1,731 | 1,016 | 1,307 |
| CPU seconds in 30 s | 636.5 | 631.5 | 660.3 | 644.5 | 633.6 |
| of matchers | 300.3 | 288.4 | 304.8 | 300.8 | 292.1 |
| of store nodes | 141.3 | 139.6 | 144.2 | 138.8 | 137.7 |
| of gateways | 129.9 | 124.6 | 128.4 | 126.8 | 123.6 |
| of log nodes | 40.5 | 53.0 | 56.4 | 50.6 | 55.1 |
| of routers | 23.1 | 24.5 | 24.8 | 25.8 | 23.8 |
| of planners | 1.4 | 1.4 | 1.6 | 1.6 | 1.3 |
| Loading, in seconds | 168 | 141 | 143 | 138 | 145 |
| Live posts, in millions of 10 | 9.07 | 9.74 | 9.71 | 9.81 | 9.64 |

Every run broke `fresh` and `accepts`, and no other check. The refusals were 429s, but for 55 answers of 503 in the third.

- These runs cannot tell the builds apart. The CPU times overlap, and freshness varies more within one build than between them.
- The old headline was 15 to 30% of the new one.
- Reads of the unwatched wait as long as the others, as they should while every result is kept.
- Every run warned that the load generator, which shares the cores, was at its limit, so the waits include some of its own. How much was not recorded.
