# A 429 inside a long batch let later writes go ahead

**Found by** a model reading the clients.

**Cause.** A gateway stores a batch with very long records in runs. If it is busy after the first, all remaining lines get 429. The clients took each such line for one that
was refused singly, moved it aside, and sent the next batch. So a post could overtake earlier posts, or the subscribe that should have found it.

**Fix.** The gateway marks the lines that are refused singly; see [refused-writes-aside](refused-writes-aside.md). Any other keeps its place.

**Test.** `WritesTest.aWriteThatIsNotRefusedSinglyIsNotOvertaken`, and its twin in `writes.test.js`.

**Cost.** One more member in those lines' problems.
