# Long posts ended a log node of 128 MiB

**Found by** a model testing hostile loads.

**How it showed.** Three gateways sent batches of 15 KB posts from 90 connections, and the leader ran out of heap within 30 s.

**Cause.** Every queue had a bound, but none went by the heap, and together they came to more than all of it. G1 also gives each array of half a megabyte whole regions.

| What | Was | Is now at most | At 128 MiB |
|---|--:|---|--:|
| Requests that wait for an entry | 48 MiB | a 16th of the heap | 8 MiB |
| Proposed entries | 8 MiB | a 64th | 2 MiB |
| Entries in the escrow | 16 MiB | the proposals and 6 to 8 MiB | 8 MiB |
| Committed entries that wait for the loop | 16 | one for each 32 MiB | 4 |
| Ticks that wait for the disk | 16 MiB | a 32nd | 4 MiB |
| A follower's unsynced entries | 32 MiB | a 16th, or 10 MiB | 10 MiB |
| Each of two cached Raft segments | 8 MiB | a 64th | 2 MiB |
| The table of retry keys, from the 32,768th record on | 64 MiB | an 8th | 16 MiB |

**Fix.** `LogHeap` has all these shares. From 768 MiB on nothing changes.

**Test.** `SmallHeapTest`. The first flood also ran for 50 s on the new build, with a node frozen now and then.

**Cost.** A small log node answers "busy" sooner, and has more Raft segments. No speed was measured.

**Left.** The rows of retry keys take 30 bytes for each position of the window, on any heap, as the manual says. Every node must remember the same keys, so no node can size them by itself.
