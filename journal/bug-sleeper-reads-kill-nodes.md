# Reads of large sleeping searches ended matchers and store nodes

**Found by** a tester of limits, with 260 searches of 62 KB, 1,000 readers and heaps of 128 MiB.

**Cause.** Each read of a sleeper copies its search into a question for the store. Matchers bounded those by count, at 2,048 queued and 64 calls of 32, which is 250 MB of such searches. Store nodes held 10,000 asks in each lane.

| option | verdict |
|---|---|
| Copy the search only when its call is made | It empties the queue, but the open calls alone are 127 MB, and the search may have changed by then |
| One budget for reads, recalls and previews | A flood of reads would take the recalls' room, and stop `progress` |
| **A 128th of the heap for each of the three, and a 32nd for all searches on a store node** | Kept |

**Fix.** A matcher counts a question's bytes from when it is queued until it is answered. Beyond its part, a read waits as it does for a slow store. A caller that does not ask first is told at twice that part that there is no answer. A store node refuses searches beyond its part, and its askers turn to another copy.

**Cost.** Nothing for usual searches: 1 MiB holds more of them than the count allows. With 128 MiB, 16 of the largest are read at a time.

**Left.** A resume that has just waited for the store keeps its question while it tries again, outside this budget.

**Test.** `StorePastTest.searchesThatWaitForTheStoreAreBoundedByTheirBytes`, which failed without the fix. The store's bound has no test of its own.
