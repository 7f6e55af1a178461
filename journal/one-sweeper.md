# One sweeper for each shard, and answers that sweep their own posts

## The problem

At full size, a sixth too much for the log stopped all fills for minutes. The samples with late sweeps had a median of 0 fills a second, and the others 313 or more. [The bug](bug-late-sweeps-stop-fills.md) had three causes in the store:

1. A holder kept one sweep under way. So a round trip of 0.5 s capped four shards at 48,000 posts a second, and 50,000 were due.
2. The other holders stepped in after 600 ms, and stayed. Repeats were 44% of the log's bytes.
3. An ask that named one overdue post waited until the shard had swept everything as old.

The floor is each remove sent once, at the rate that the log can take, and one round trip of the log for an answer that names an overdue post. That post must be removed before the fill, or the fill would be wrong by the feed.

## Who sweeps

A holder must tell "the sweeper has failed" from "the log is slow for everybody". Both look like late posts.

| Option | Verdict |
|---|---|
| The first live holder by the roster, and nobody else | The roster takes seconds, and does not show a slow clock or a stuck link for writes |
| Step in when the oldest post has stood still | It misses a sweeper that moves but is late: a slow clock, a slow link, too little processor. Not built |
| Step in when posts are late, but do not stay | An earlier experiment: 5% of repeats in one run. Each step in repeats a whole sweep, and a holder that had stepped in went on reporting late sweeps |
| A lease in the plan | It needs the planner, for which no request waits today |
| **Try a small sweep, and go by how much of it the log stored** | Chosen. It measures what matters, whatever the fault, and needs no new message |

The log's answer to a sweep says only whether it changed anything. Two holders that take turns would both hear yes. So a sweep follows a sweep of nothing, and the positions between their notes are its count. That costs one position a sweep, and no format.

A trial means something only if it names posts that the sweeper has sent already. Copies used to take posts segment by segment, and their segments differ. They now merge their tables, and all go by expiry and position.
That order also gives a cursor, so a sweep does not read again what is on its way.

The first holder yields too. Otherwise, on its return amid a backlog, it would trail the one that had stepped in by that one's window, and repeat everything.

## How fast

| Option | Verdict |
|---|---|
| As fast as the credit allows | Sweeps pass no door, and routers and matchers must do as much for a remove as for a post. A heap would make every result late. Not built |
| 6,000 posts for each shard and round trip once they are late, as before | The same fault, when the log is quick |
| **6,000 for all shards every 25 ms, within the credit** | Chosen. That is about what a prompt log got before, and nearly five times what `market` needs |

The rule by which later expiries passed a heap is gone. It held only for a heap's first 2 s, in which the oldest first keeps the promise too.

## Answers

| Option | Verdict |
|---|---|
| No answer waits | The experiment's best case, and wrong: overdue posts enter results |
| The answer carries the removes, and the matcher writes them before its fill | Not built. It frees the call one round trip sooner. But it needs a new format and the old way beside it, each matcher would write a crowd's posts again, and a matcher would remove posts on another's clock |
| The search passes over overdue posts, which are swept with it | Not built. One question could bring the whole backlog |
| **The asked copy sweeps the posts that it names** | Chosen. It stays within the store, and a post that many asks name goes once |

Those sweeps have a writer of their own, made at first use. On the shard's they would queue behind a full credit of the heap.

A read of a sleeper asks about the past, from which no sweep takes a post. Such a question is still not answered, so the read wakes its result and gets the fill. But the other 31 questions of its ask are now answered, and the post is swept meanwhile.

## What each part gains

In the simulation, one shard with three holders and 60,000 posts that expire at once (`LateSweepsTest`). The removes have 2.45 MB.

| Case | With the log's credit alone | With this too |
|---|--:|--:|
| Commits of 700 ms: the last removal | 7.3 s | 3.6 s, most of it the trial and the credit's growth |
| The same: bytes sent | 2.00 times | 1.01 times the removes |
| A log that takes 500 KB/s: bytes sent, and the last removal | 1.99 times, and 9.0 s | 1.01 times, and 5.0 s against a floor of 4.9 |
| The first holder is frozen, and returns: bytes sent | 1.90 times | under 1.1 |
| Posts removed before an answer that names the last one | no answer in 3 s | under half |

With whole simulated nodes, a sleeper's read amid a backlog got 503 before, and now gets the live post (`SweepBacklogTest`).

**A wrong guess.** I first modelled a slow log by delaying the links, and saw everything sent twice. That was the writer, which takes a request that has not arrived in 200 ms for a stalled link, and sends its window again. It does so after an election too.

## What is left

- A watch that would gain an overdue spare still waits until the sweep comes to that post. No store node is asked for a spare, so only a recall of that result hastens it.
- If nearly all near posts are overdue, a fill is struck empty and asked again, one list's worth at a time.
