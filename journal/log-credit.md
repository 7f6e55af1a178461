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
| One line, and the old sizes | 95%, 3,109, 3,124 | 100%, 1,365, 1,367 | 99%, 1,362, 1,365 | |
| Priorities, and the old sizes | 94%, 2,535, 3,381 | 100%, 854, 1,366 | 99%, 854, 1,366 | |
| Priorities, and short fixed sizes: 1 MiB proposed, 512 KiB a writer | 99%, 313, 536 | 99%, 106, 183 | **63%**, 168, 330 | **51%**, 57, 122 |
| One line, and credit | 99%, 963, 996 | 100%, 719, 748 | 100%, 1,156, 1,175 | |
| **Priorities and credit** | 98%, 245, 653 | 100%, 209, 520 | 100%, 520, 1,294 | |

The blank cells gave no figures, and the cause was not looked into. With `-Dfigures=true` the test prints the last row.

- Priorities alone gain little. The wait is in what has been proposed, which cannot be reordered.
- Short fixed sizes are the simplest, and the best at one speed. They halve the capacity of a fast log, or of one whose nodes are far apart.
- Credit alone shortens the line, but gives bytes in proportion to what is offered. The owed writer and the modest one got only 45 to 75% of theirs through. With both changes they got it all.

We also thought of letting each writer size its own window, which needs no message. But a writer cannot tell a slow commit from other writers' queue. The leader can, and its grant costs a message only when it changes by 64 KiB.

Owed work gets three bytes of four, not all. Otherwise a stock that expires at once, or a million wakes, would stop every caller until it was done.

## What failed

- **One entry took all the room.** It was answered at once and followed by its like, so nothing overlapped, and a barrier waited for two such entries: 490 ms at 4 MB/s. With six entries to the room that was 190.
- **A fixed span** would throttle a log whose commits take longer than it, down to the least size. So the span grows with the time of a commit that had little ahead of it.
- **A mean of those times** would be raised by one stall, and the overload that follows a stall has no such commits to lower it again. So it takes two slow commits that do not overlap to raise the time, and any fast one lowers it.

## What it costs

A writer that was quiet begins with 256 KiB, and needs two round trips to come to 4 MiB. When all commits suddenly become slow, the log stores little for two of them. Until the leader and a writer both run this release, that writer has 4 MiB and no priority, except for its barriers.

`BUSY` and the bound on waiting bytes stay. The first is needed around a finalize, and the second bounds the heap under hundreds of writers, each of which may send one request.
