# After a forced recovery, a router kept boxes from the lost history

**Found by** `RecoveriesTest`, in seed 47 of a run of 100.

**How it showed.** Three groups never had a live copy again. Each copy went back to its checkpoint, was refused at the leap, and went back again.

**Cause.** A router drops the summaries from a lost history when it reads the leap. One that had seen nothing of that history itself could get a copy's narrowing from it later. The summary then had a stamp inside the gap, so
no copy that was fed from it could cross the leap, and none could give a later one. A copy that was already past the leap would have been fed by boxes that are too narrow.

**Fix.** The table remembers the gaps that it has read, and takes no summary or narrowing with a stamp in one.

**Test.** `LostSummaryTest`. Its first version passed without the fix: the lost ticks reached the router when its link was healed, so it started afresh.

**Cost.** None.
