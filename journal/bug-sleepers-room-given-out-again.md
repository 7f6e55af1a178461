# A sleeper's room was given out again

**Found by** testers of sleep and of small heaps, on real processes with 128 MiB.

**How it showed.** A cluster was filled with searches that fell asleep.

- A first reader of changes, or one watch of all, ended every router with `OutOfMemoryError`. They had reported 63 of 64 MiB as left.
- The same reader doubled the matchers' need, so that they unloaded live copies, and reads got 503 for a day.
- After the loss of both matchers' disks, or a restore, some groups never came back.

**Causes.** A matcher kept a flat 48 bytes for a sleeper's terms, and a router nothing. Nothing looked at the room before a wake. And a rebuild's pass held
the phrases of all its groups, at several times their size in an engine, and counted them against the room. So the copy that it had just made was unloaded at once.

**Fix.**

- An engine counts each sleeper's entries exactly. It estimates their distinct terms from the sixteenth whose hashes are lowest, with a count for each, so that wakes and unsubscribes take them out again.
- Sources send routers the lowest 256 of those. A router joins the samples, leaves out the terms that it has, and adds the boxes. That is version 10 of `routes`.
- Admission and the planner go by the room with all awake. Unloading, fetching and snapshots go by what is really held, so a cluster that 0.6.0 overfilled opens as before.
- If all would not fit, sleepers stay dormant, so reads still come from the store. Watched ones wake against a credit, which the matcher and each router renew each second. A problem names the heap.
- When all wake, copies take turns if their wants would not fit together. A want takes 172 bytes, which is 40% of an ordinary search.
- The phrases of one group's pass come out of what is kept for work on a group. More groups join only if there is room for theirs.

**Options that lost**, by arithmetic and not by trial:

| Option | Why not |
|---|---|
| Charge each sleeper as if its terms were new | 200,000 searches of three words would count 77 MB in a single server's router, which has 27 |
| Let gateways add up each matcher's distinct terms | A common word counts once for each matcher |
| A sketch of registers, such as HyperLogLog | It cannot forget a term, and phrases differ in weight |
| Adopt subscriptions asleep | All copies must choose alike, so it needs a level, and each watched one then needs a wake before its fill |

**Cost.** Bytes for each search in an engine of 4,000, with k = 5, as `SleepingTermsTest` makes them. The counts include the eighth that a lazy engine has always kept for moving records.

| Searches | Counted asleep, with a flat 48 | Now | Awake |
|---|--:|--:|--:|
| 3 of 2,000 words | 438 | 449 | 407 |
| The same with a filter | 485 | 558 | 495 |
| 3 words of their own | 447 | 634 | 520 |
| 16 phrases of their own | 951 | 2,048 | 1,569 |
| 60 phrases of their own, and a filter, which may come to need gates | 2,762 | 8,807 | 5,098 |

A single server with `-Xmx1g` took the 200,000 searches of `market` at scale 0.005, beside 2,000 listings. With 195,000 asleep its matcher counted 181 of 276 MB, and its router 10 of 27.
Forty million were not tried. Routers of 128 MiB now take 5,000 searches with five German phrases, where they took 30,000 and ended. Four such matchers take 8,700 in 79 MiB, where they took 29,000 in 76.

**A wrong guess.** At first each matcher went by its own heap alone. In the simulation, one with room then woke 250 searches of groups whose other holders had none. So a matcher now tells its routers, and those hold back the others.

**A check that no longer measured the heap.** The simulation held `heap_need_bytes` to the size of the heap. That figure now has the room to wake in it, and one seed reached 986 KB of 964 while it held 864. A matcher now reports that part, and the check takes it out and puts the flat 48 bytes back. Both cover the same copies, those that run, so it bounds no less than before.

**Left.** That does not reach other sets of routers. And in an overfilled cluster, watches on a matcher with room can still wake a group whose other holder has none, which then unloads a copy.

**Tests.** `SleepingTermsTest`, and `RoomToWakeTest` in the simulation.
