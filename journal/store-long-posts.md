# Withdrawing long posts silenced the store

## The problem

A post of 16 KB can have 340 KiB of words with their spellings, and its remove carries them all. A test put 600 such posts, with one subscription that matched
them, on nodes of 256 MiB, and withdrew them in one batch. Both store nodes stopped sending heartbeats, and 208 lines still got 503 after two minutes.

## Two causes

**The first guess was the gateway's heap.** `Editor` asked for 1,024 ids at once and held every remove until the log had answered, so a batch of 30 KB could hold 450 MiB.
That is real: 80 such lines held 26 MB in `EditorTest`. But it was not what stopped the store.

**A thread dump showed the store's loop in `Search`.** The withdrawals emptied the result, so the matcher asked for a fill, and the store found every term of each candidate
in order to test one keyword. The matcher gave up after 2 s and asked again, behind its earlier question.

## What was done

- A run's lookups go in waves of 4, 12, 48 and so on, and it ends at the first answer that would take it past 1 MiB. A gateway holds 16 MiB of removes in all. Asking for all
  at once and dropping the late answers bounds the heap too, but would fetch up to 450 MiB for each megabyte stored. The waves cost a full run four more round trips to the store.
- `PostWords` searches for the keyword's bytes, and counts words only up to the first place that is not barred.

| build | the batch, with its retries, took | the store nodes |
|---|---|---|
| before | over 120 s; 13 s in a second run | were reported down in both runs |
| waves alone | 37 s | were healthy 2 s after it |
| both | 15 s | were healthy 2 s after it |

These are single runs on five cores of a machine with a load average of 60 to 300, so they show a direction and no more.

## The same with short posts

When 200,000 posts expired at once under 2,000 subscriptions, both store nodes were again reported down. The asks for fills were answered one after another as they were read,
with no heartbeat or tick in between. Searching now gives way after 20 ms of processor time, and an ask that has queued for a second is refused. The posts then left in 3 s instead of 15,
and no store node was reported down. Other work on those cores differed between the two runs.

## What is left

An ask, of up to 32 questions, is still answered in one piece on the loop. Removes of long posts are not paced for the routers, as the posts themselves are.
