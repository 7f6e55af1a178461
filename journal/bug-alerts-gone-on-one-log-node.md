# A reader was told of a gap that only one log node had

**Cause.** `FeedReader` gives up once one log node has said "trimmed" and a round of the others has brought nothing, and it
gives each 300 ms. That suits a copy, which can be fetched again. A reader of alerts got 410 for it, so `forward` exited, or with
`--skip-lost` skipped alerts that two log nodes still had. It takes one node with a short disk, and two that restart or are
slow, as they are when they first check an old file. `/v1/feed` had the same fault.

| Option | Verdict |
|---|---|
| Wait until every log node says "trimmed" | With one down for good, a reader that is too late would never be told |
| Wait until most do | Two short disks would outvote a third that is only slow |
| **Believe only the roster: most log nodes are ready, and none of those has the feed** | Chosen. The gateway has it anyway, and `oldest` came from there already |

A 410 can now come up to a second after the trimming. `AlertRetentionTest.aReaderIsNotToldOfAGapThatOnlyOneLogNodeHas` shows it.

## Two suspicions beside it

- **Passes took the disk's threads.** Eight passes of three steps for each shard can queue many times the 16 threads, in front
  of the reads that fills wait for. They now have threads of their own, and those that are behind have a lower priority.
  The threads for chores were not used: a merge and two checkpoints would stop a reader for seconds.
- **A drain beside an unreadable search** ends, in the simulation and in 8 s on real processes. What had been seen was
  probably [the drain beside any scar](bug-scar-keeps-drain-from-ending.md). But the node said that it was "still reading",
  as if that would pass, and now says what is wrong.
