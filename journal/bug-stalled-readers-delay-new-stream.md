# A stream that opens amid 10,000 stalled readers waits over 2 s (open)

**Found by** a model testing the known bugs.

**How it shows.** 10,000 readers of 50 large results arrive within 2 s and never read. One of another user's new streams, of 500 subscriptions, gets its first results after 2.4 to 3.7 s. On three cores
of a machine that was overloaded, it took 4.1 and 6.6 s with the present budgets, and 7.2 s before them.

**Cause,** from the nodes' figures, sampled about every second. No profile was taken.

- While the crowd arrives, the matcher sends about 1,000 first results a second, against over 30,000 afterwards. Credit returns only after every waiting stream's turn, so that is probably what paces it.
- The matcher answers the oldest, the newest and the narrowest stream's watch in turn. A wider stream in the middle of the crowd is none of these.
- Each stalled reader asks for all its 50 watches before it is known to be stalled, and together they fill the matcher's limit on watches. That would explain why a stream is sometimes closed before its first results.

**What failed.** Giving the third turn to the width with the fewest waiting watches, and not to the narrowest. The slowest stream took 2.2, 2.3 and 2.8 s, and one was closed and tried again in each run.
It also lets a crowd of many different widths go before single watches. It was not kept.

**Not tried.** Asking for one watch of a new stream at first, while many are unanswered.

**Test.** `StalledReadersTest.aStreamAmidAStalledCrowdDoesNotWaitForItWhileCreditIsSlow`, a known bug.
