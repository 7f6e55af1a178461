# `healthy` could be false for half a second with no fault

**Found by** `LateFeedTest`, in about one seed of 100. It was known and left, until unrelated changes moved it into one of the five seeds that CI runs.

**How it showed.** "log-1 is catching up", in a calm cluster.

**Cause.** With `retention_bytes` at 0, a log node released Raft's entries up to the checkpoint that it had just taken. If two nodes did so in the 3 ms before the third had the last entry, that one
had to fetch the feed. Real Ratis purges only whole segments, so there it is rarer still.

**Fix.** The newest checkpoint is never released, only the one before it.

**Wrong guess.** That the node had gone a second without an entry while the feed rested. Printing each part of its readiness showed that it had no ledger.

**Test.** `RaftRetentionTest`. The failing seed, replayed on its own commit with this change, passes.

**Cost.** With no retention, Raft's log keeps about a second more.
