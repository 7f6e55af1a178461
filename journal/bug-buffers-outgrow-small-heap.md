# Long posts ended matchers whose copies took a seventh of the heap

**Found by** `HostileLoadIT`, in its first run.

**How it showed.** Matchers of 128 MiB ran out of heap under batches of 16 KB posts, or in the replay of them after a restart: in two runs of three. The dump had 17 MB of engines and 55 MB of bodies.

**Cause.** A heap under about 215 MiB keeps three quarters free for work, but the buffers did not shrink with it. Files of bodies are made in memory, 8 MB each, and three written ones stayed, counted without
their spare room. A step copied up to a whole window of posts before the disk could hold it back. Reading for more of the kind found these:

| what had no bound by the heap | now |
|---|---|
| Files of bodies: new, recent, fetched and rewritten | Each is at most a 128th of the heap, and the recent ones count with their spare room |
| A step's bodies | A step takes a quarter of the window's bytes |
| Ticks that a copy needs next, one for each copy that stands apart | Half a window, or one tick if no other can be applied |
| A group's sample of posts, 0.5 MB however small the group | Two terms for each subscription, and at least 4,096 |
| Changes that await credit, 8 MiB for each thread of each gateway | An eighth of the heap in all; past that 128 KiB each, so that stalled gateways stop no other |
| The buffer of each such thread, which kept the size of its largest frame | Dropped after a large frame |
| A router's unsent ticks, one large message for each matcher | 64 MiB, or a quarter of the heap |

The sample is bounded rather than counted. It grows with posts, so a count would have unloaded copies that no gateway could have refused.

**Tests.** `BodyStoreTest`, `PostSampleTest`, three in `HeavyTickTest`, `OverloadTest.manyGatewaysThatStopReadingShareOneBoundAndDelayNoOther`, and `HostileLoadIT`.
`TableHeapTest.changesThatAreGatheredTakeASixteenthOfTheHeap` is the test that the router's queue lacked; the queue was sound.

**Cost.** A matcher under 1 GiB has more and smaller files, and fewer recent posts in memory. Frozen matchers that hold all of a router's 64 MiB delay the others until their links close, which takes 5 s.
The split of a small group with long posts is priced from as few as 16 posts. No speed was measured.
