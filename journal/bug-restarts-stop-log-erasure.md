# A log node that restarted daily never erased its old feed

**Found by** a tester of the operator's tools.

**How it showed.** One of three store nodes was down. A log node that was restarted more often than each quarter of `erase_seconds` kept withdrawn posts past that time, and `problems` said nothing of it.

**Cause.** The log gives up old feed for a holder that has been silent for that quarter. It counted the silence from its own start, and so did the timer behind the report. We had [mended this very mistake](bug-erasure-holes.md) for matchers,
in the same change that made it twice more: the store's report of late erasure had it too.

**Fix.** `LastingStates` counts for how long a state has held, across restarts, with a `FileAge` for each. The log uses it for each holder's absence and for feed that is held, the store for segments that are overdue, and the matcher
in place of its own counter. These files are empty, are named `erasure-*` or `garbage-*`, and 0.4.0 ignores them.

Asking the other log nodes how long the holder has been away would have needed no file. But a rolling restart each night renews all three.

**Wrong guess.** The store's test still failed with that alone. A restarted copy replays its removals, and they count as garbage only after two ageings. So each start saw none, and ended the count. It now waits for those.

**Tests.** The three `ErasureTest` cases of nodes `ThatRestartOften`, for the log and the store. Each failed first.

**Cost.** A rename a minute for each absent holder. The store now reports a segment a quarter of the time after its rewrite was due, which for an old segment is a day sooner.
