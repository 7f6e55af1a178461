# Routing: filling a router

## The problem

After [a power cut of all machines](thirty-matchers-and-eight-machines.md#faults-on-30-matchers), each of six routers took 35 s over 1,291 summaries before any replay began. A single router that joined took 25 s,
so the router was the limit, and to let one fill first would have gained little.

## The table

A small program gave a `SummaryTable` 1,134 modelled summaries, with 40.6 million boxes, on two cores and with the launcher's options. The machine was shared, and the same code varied by 1.5x.
So only figures from the same minute are compared.

| | before, s | after, s |
|---|--:|--:|
| Two million changes wait and are sorted by term, and a summary keeps no set of its own terms | 15.2 | 10.5 |
| An entry is made at the size that the summaries so far predict | 10.0, a minute earlier | 7.4 |
| Both | 11.0 | **4.4** |
| Both, for 4,096 groups and 56 million boxes | 21.7 | **8.7** |

I expected cache misses to be the whole cost. But after the sort, half was the first touch of new memory: with the heap touched beforehand, 10.0 s became 5.3. Lists that grew step by step made 1.3 GB of garbage, which is why
entries are now sized ahead. That needs the groups to be opened before their summaries come. If each is opened just in time, filling takes 10.5 s. The price is a pause of up to 0.7 s for each batch, while the router is not yet asked.

**Sorting narrowings in the same way failed.** In one process, taking turns, it gained 4 to 14% at 100,000 changes a turn and nothing at 7,000, and would delay each tick. It was not kept.

## The rest

These were found by reading, and their own gains are not measured. No power cut has been timed since.

- A summary was made again for each router whose link happened to be full. Now a link takes up to 4 MB more if the summary is being made anyway.
- The first copy to open became the source. If the other had a newer checkpoint, the summary was sent a second time, one group after another, and meanwhile all newcomers between the two checkpoints were open to the world.
  Now [the other copy takes over](routing-overload.md#either-copy-may-narrow) at once.
- Every ask was declined in a message of its own, by every router, up to fifty times a second. Now one message declines many, and the rounds slow down to five a second.

Keeping the summary with the checkpoint was not built. It would save a matcher some 20 ms a group, and the router nothing.
