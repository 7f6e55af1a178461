# Reading and waking a sleeper

**Problem.** A [sleeper](sleeping-subscriptions.md) has no list. A read must still be exact at one position past its barrier, must see an unsubscribe, and should take under 100 ms.
A wake must not open the whole world at the routers. The options were weighed against the code, and only the chosen ones were built.

| Who answers a read | Verdict |
|---|---|
| Wake it, as a watch does | It needs no code. But each read would write a wake and a fill, need the log's leader, and keep a result up for minutes that nobody looks at again |
| The gateway asks the store | It must first learn that the subscription sleeps, then fetch its latest version, and ask a shard whether it stood at the very position of the answer. That is a second way to read, with a new call |
| **The matcher recalls it, at its copy's position** | Chosen. The copy already has the floor, the search and its fate there, and the store already answers about its past. The gateway and both protocols are unchanged |

Recalls for `progress` are held to four calls, since they must leave the store to the fills. Reads have 64 of their own.

**When the store cannot tell.** Its past begins when a copy is loaded, it does not tell one that has an overdue post, and a costly recall is given up after a second. To ask again would never end for a costly search.
So such a read waits for a wake, as a read of any short result waits for its fill. While the store is down or 2,048 reads are queued, a read wakes nothing, and tries again after 250 ms.

| How far a wake reaches | Verdict |
|---|---|
| To the cap, as after a rebuild | Routers send the group every post with its words until the next summary |
| As far as before the sleep | Free, but a newcomer has no such reach, and the posts may have changed since |
| **As far as the store says** | Chosen. It is the fill's own question, asked once before, so crowds share it in the same way. That costs a second question for each wake. One that is too costly goes to the cap |

A woken result is filled through the same calls as its wake, so a crowd of them never stands before a result that is awake (`MassWakeTest`). With the store 400 ms away, its refill took 658 ms of simulated time alone, and 636 to 767 beside 6,000 that wake. A first form of that test had a fixed bound of 600 ms, which
was a guess. It had passed while those fills still shared the calls of the awake, so no gain from parting them was measured.

**Sleep took more heap.** A sleeper's block has another size than its awake one, and the engine let freed blocks reach 75% before it compacted. So with subscriptions of one shape, `FullMatchersWithStoreIT` had 1,160 bytes for each once
all slept, and 970 with two thirds asleep. Gateways had admitted them while awake, and the survivors could not take a lost matcher's groups. Now those blocks may reach an eighth, and an engine that allows sleep counts that eighth from the start.
To keep a block's size through a sleep would need no compaction, but every awake record would have to carry its words.

**Resumes.** A resume across a sleep is dated by a recall, so within the store's minute of memory it is sent only what is new. Beyond that its result comes again. With `awake_seconds` at 2, a recorded run through two
crashes and a rebuild had 6 such repeats in 7,866 checks, all within 200 ms of each other. A sleep under a watch that had never been sent its result would explain them, but that was not shown. No result was wrong.

**Tests.** `SleepingIT`, `SleepTest`, and `RoundTest.aSleeperIsWokenOnlyAsFar…`.
