# A router of 32 MiB was filled past what it could route beside

**Found by** a model testing matching and routing, as results that stayed unreadable for 70 s after all matchers had been wiped.

**How it showed.** Repeated with long posts in the feed, the router ran out of heap in the replay, in two runs of two.

**Cause.** The table and the kept ticks could take 60% of any heap. The program itself takes 8 MB, and the ticks in hand up to 20 more, whatever the heap.

**Fix.** They leave 32 MiB, or seven eighths of a heap that is smaller still. Nothing changes from 80 MiB on.

**Test.** `RouterHeapTest`.

**Cost.** A router of 32 MiB takes a quarter of the subscriptions that it did.
