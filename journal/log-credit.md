# The leader grants credit

## The problem

At full size, about a sixth too much for the log stopped all fills for minutes. The leader served every writer in one line, which had fixed sizes: 8 MiB proposed, 4 MiB for each writer, and 48 MiB waiting.
Those are a fraction of a second for a fast log, and seconds for a slow one, which is just when it matters. Sweeps, fills and barriers stood in that line behind new posts, and a gateway could not tell the log's delay from its callers' excess.

**The floor.** An overloaded log should store its capacity, answer owed work in one commit, and keep no more queued than keeps its stages busy: its rate times one commit.

## The options

`CreditTest` gives the model consensus a capacity and a time of commit, and offers it twice the capacity. One owed writer and one modest writer offer a tenth of the capacity each, and three others 1, 0.5 and 0.3 of it.
These are 3 simulated seconds after 4, on seed 7, which was not the one used in tuning. A cell has the share of the capacity that was stored, the longest owed write, and the longest new write, in ms.

| | 4 MB/s, 10 ms | 12 MB/s, 10 ms | 12 MB/s, 120 ms | 50 MB/s, 25 ms |
|---|---|---|---|---|
| One line, and the old sizes | 100%, 3,127, 3,147 | 101%, 1,313, 1,315 | 98%, 1,314, 1,316 | 100%, 321, 322 |
| Priorities, and the old sizes | 100%, 2,439, 3,451 | 101%, 764, 1,316 | 98%, 766, 1,317 | 99%, 187, 336 |
| Priorities, and short fixed sizes: 1 MiB proposed, 512 KiB a writer | 100%, 292, 528 | 100%, 98, 179 | **60%**, 161, 364 | **50%**, 57, 121 |
| One line, and credit | 100%, 888, 899 | 98%, 732, 737 | 94%, 1,136, 1,178 | 97%, 359, 359 |
| **Priorities and credit** | 100%, 402, 794 | 98%, 288, 581 | 95%, 647, 1,192 | 96%, 210, 381 |

All rows have writers that keep to their credit, which gateways did not do before. The other rows are the last one with `WriterCredit`'s two results fixed, or with `WaitingRequests` in order of arrival. With `-Dfigures=true` the test prints its figures.

- The old sizes are right for a log of 50 MB/s, and credit gains nothing there. It is the slow log that needs it.
- Priorities alone gain little. The wait is in what has been proposed, which cannot be reordered.
- Short fixed sizes are the simplest, and the best at one speed. They halve the capacity of a fast log, or of one whose nodes are far apart.
- Credit alone shortens the line, but gives bytes in proportion to what is offered. The owed writer got as little as 48% of its bytes through. With both changes it got 97% or more.

We also thought of letting each writer size its own window, which needs no message. But a writer cannot tell a slow commit from other writers' queue. The leader can, and its grant costs a message only when it changes by 64 KiB.

Owed work gets three bytes of four, not all. Otherwise a stock that expires at once, or a million wakes, would stop every caller until it was done.

## What failed

- **One entry took all the room.** It was answered at once and followed by its like, so nothing overlapped, and a barrier waited for two such entries: 490 ms at 4 MB/s. Smaller entries and a lower least size made that 190.
- **A span of 100 ms and twice the least commit** looked right on a steady model, and was the first to be merged. But a window that follows the answers shrinks whenever commits take longer than the span, whatever the reason.
  Real nodes on crowded cores had such commits, so the model was given them too. With commits of 250 ms and a load of three eighths of the capacity, it stored **51%** of that load over 12 s, where the old sizes stored 97%.
- **More slack only moved the hole**, to 72% at 400 ms. The window shrinks slowly, and the commit was timed again only once it had reached its least size. A full queue and a slow commit look the same until the queue is emptied, so now it is, once in four spans of slow answers.
  With 15 MB/s offered to a log of 40, and commits that go from 10 ms to 400, that takes the share stored from 49% to all of it.
- **The wait for a leader counted as being crowded out.** With 4 MiB sent at once that seldom showed. With a small first credit, a backlog that had waited 2 s for an election was given up. The count now begins with the leader. Barriers stood behind that backlog too, and now pass it.

On real processes, `LogBenchmark` was run once with each of the old sizes and the first two spans. The machine was so crowded that every run had elections, so it ranks nothing.

## What it costs

- An overloaded log stores up to 5% less than it could, since it drains now and then.
- A writer that was quiet begins with 256 KiB, and needs three round trips to come to 4 MiB. After a stall of half a second, the longest write took 860 ms in the model, and 540 with the old sizes.
- Until the leader and a writer both run this release, that writer has 4 MiB and no priority, except for its barriers.

`BUSY` and the bound on waiting bytes stay. The first is needed around a finalize, and the second bounds the heap under hundreds of writers, each of which may send one request.
A writer still drops a request that has waited 2 s for its turn, since a gateway lets writes in without credit while there is no leader.
