# What a position of `market` costs the leader

## The problem

At full size the leader's process spent 4.5 µs on a position, at 165,000 a second. [The floor](log-roofline.md) is 0.85, and the aim was 2. **That aim is missed.** This change saves about a quarter of a microsecond.

## Where the time goes

One profile of the leader's process, with the kernel's frames, over 20 s of `market` at a fifth of its rates: 36,000 positions and 42 entries a second, with TLS and one reader of the feed.
All nodes shared four crowded cores of an AMD EPYC, a minute or two after their start. So what is paid for each entry or second weighs about four times as much as at full size.

| | Share of 7,101 samples | Grows with |
|---|--:|---|
| The loop: applying entries | 10% | positions |
| The loop: checking requests | 2% | positions |
| The loop: sending the feed | 2% | bytes and readers |
| The loop: sockets, TLS, digests, answers and timers | 23% | messages |
| Compilers | 18% | nothing; it ends |
| gRPC and Ratis's senders | 17% | entries and bytes |
| Ratis's log: writing, filler and sync | 8% | entries and bytes |
| Ratis's other threads | 9% | entries |
| The feed's files | 3% | bytes |
| Packing, for the few entries that were large enough | 2% | bytes |
| The collector and the rest | 6% | |

## The change

That run's Raft log was replayed through `FeedState.apply` and `CheckedWrites` on one thread. Its last 1.2 million positions were timed, in the thread's processor time, five times after one to warm up.
They came of 442,000 posts, 239,000 edits and 295 sweeps, with 177 bytes of entry for a position.

| ns for a position: median (range) | Before | After |
|---|--:|--:|
| Applying, on every log node | 585 (555 to 638) | 403 (376 to 414) |
| Checking, on the leader | 149 (113 to 179) | 113 (108 to 121) |

A third of applying was the wait for buckets of the retry keys, one after another. Only a write's own key was fetched ahead, and an edit needs about five more. Now a request's edits are read first, and the buckets of all their keys are fetched in one loop.
The posts of a fill get the same. The leader checks an edit once and not twice, and applying no longer checks it again. These parts were not timed apart. The digests of the feed and of the whole state were equal before and after.

## What was left

| Option | What it would gain | Why not |
|---|---|---|
| Pack at Zstandard's level -3, not 1 | 0.2 µs of 0.6, in one run | The ratio falls from 2.24 to 1.91, and the leader's link is the log's first limit |
| Send the feed from other threads | No processor time | A leader with a heavy feed already sheds its readers |
| Let a stale edit hold up only the writes to its own id | At most the 16 MB that stood behind stale edits, of 374 MB in that overloaded run | A batch's positions must rise |
| Read edits in place, with no copies | Up to 0.08 µs | A second parser for a stored format |

That run's batches of edits had about 40 writes, and 2% of edits were stale. Each stale one sends the rest of its batch again, so the waste grows with the square of a batch's length. Long batches were not measured.

**What stands in the way** at full size, by these figures and the roofline's: about 1.1 µs is the 3.5 ms that each of 50 entries a second costs in Ratis's hand-overs and our messages, 0.6 is packing, and at least 0.5 is applying and checking.
That is over 2 before any byte is encrypted, sent or written. To get there, entries would have to be replicated by something leaner than Ratis and gRPC.
