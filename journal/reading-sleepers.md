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

A woken result is filled through the same calls as its wake, so a crowd of them never stands before a result that is awake (`MassWakeTest`).
With the store 400 ms away, that test allows a refill 600 ms of simulated time. It took 658 with no crowd at all, and the bound was taken for a bad guess. It was right: a search of several shards that had been silent for 200 ms was asked again
shard by shard, and its own answer was thrown away. With the first whole answer counting, a refill takes 427 to 451 ms beside 6,000 that wake. The test's withdrawals had also hit the crowd's own results, so that hundreds that had
woken needed refills with the same right. It then took 833 and 840 ms, or two rounds of calls, against 418 alone, so it would miss "alone plus 400" too, which it had met only by the slow control. The awake result now has posts of its own.

**Endless sleeps and no past.** `SleepTest` puts a result to sleep every 150 ms, and then asked for fresh changes. Seed 4 gives the store no memory at all, and failed once other changes had shifted its timing: every recall came back as forgotten,
and some result always waited. With such a store, which no setting gives, the sleeps now end before freshness is demanded. That is looser there. The stall was not looked for on the earlier code.

**A watch's first result.** A wake is two questions and two trips through the log, and each trip adds the matcher's lag. So a new watch of a sleeper is now sent a recall first, as a read is, and then held.
With the log 400 ms away, its first result comes within 300 ms of simulated time. That costs a third question, so a matcher has only two calls for them, and a crowd waits for its wakes as before.
A newcomer with `existing` gets none: its fill is one trip, and is shared with its neighbours'.

**Sleep took more heap.** A sleeper's block has another size than its awake one, and the engine let freed blocks reach 75% before it compacted. So with subscriptions of one shape, `FullMatchersWithStoreIT` had 1,160 bytes for each once
all slept, and 970 with two thirds asleep. Gateways had admitted them while awake, and the survivors could not take a lost matcher's groups. Now those blocks may reach an eighth, and an engine that allows sleep counts that eighth from the start.
To keep a block's size through a sleep would need no compaction, but every awake record would have to carry its words.

**Resumes.** A resume across a sleep is dated by a recall, so within the store's minute of memory it is sent only what is new. Recorded runs with `awake_seconds` at 2 or 4 still had repeats: 6 of 7,866 checks, 15 of 2,646, and on starved cores 53 of 1,097 and 12 of 984.
The last run logged each resumed watch, and all 12 had one cause. The watch had been told "the same", so its gateway had no order to compare with. A later sleep came under it, since a keep was late, and the recall was made only once for a watch.
Now each wait is dated until a result has been sent. A recall that fails while the store is down or busy is also made again, if the watch has just waited for that store anyway.

One run with faults afterwards had 1 repeated match in 6,799 deltas, 6 s after its resume. It was not traced, so which cause it had is not known. A reading of the code gave three, and the simulation showed each, with 3 matches sent for 1 (`FirstDeltasTest`).

| cause | now |
|---|---|
| The result slept while its first version still lay at the gateway. The second had every body, and overwrote it | The gateway leaves out what the unsent version said that the reader holds |
| The dated result needed a body that was out of reach, so its recall was dropped, and never made again | It is made again |
| The store node that was asked had restarted, and its past begins at its checkpoint | Open. To ask the other copies would triple the questions of every old resume, and fails after a restart in turn. To save the dates would add megabytes to each checkpoint, for a table on which reads depend |

| Further option | Verdict |
|---|---|
| Give the gateway the order with "the same", so that it drops repeats itself | It needs no store. But a reader may hold a later result than that cut's, with a post that has left since, and would keep it |
| Let a sleeper remember its last result, and date the woken one by that | The same wrong answer. A read of the sleeper may have shown a post that came and went, and leaves no trace |
| That, and write into the feed what each read of a sleeper has shown | Exact for every result that the cluster has shown. It costs most such reads a write and the log's leader, and was not built |

**So a sleep that is longer than the store's memory repeats, and must.** Take two feeds that differ only in a near post that came and went during the sleep. Once that is erased, no node can tell them apart.
With one, a reader may have read that post and must be sent the result, so with the other it is sent too. Only a trace of the read, or a reader that says what it holds, can part them.

What 0.5.0's manual promised is that a resume "sends only what has changed, or has been rebuilt", to a reader who holds each result as of `known_at` "or later". It is those last words that rule out a digest and a date kept with the sleeper: the reader may have read it meanwhile.
A digest also cannot say which matches of a changed result have stayed, as a first delta must.

**So the memory was made longer where that is cheap.** With a minute of it and ten awake, every resume that found a sleeper repeated. A shard now forgets its removes only once they are a 32nd of its live records, or a sixteenth of `erase_seconds` old, and six hours at most.

| by that rule, not measured | the past reaches back |
|---|---|
| `market`, where a post lives for under half an hour | 1 to 2 minutes, as before |
| Listings that live for a day | 45 to 90 minutes |
| For over eight days | 6 to 12 hours |

It costs up to a tenth more records in the files and the index. The table of dates keeps its bound of 750,000 for each shard. Erasure's budget already allowed two such steps, which a short `erase_seconds` has always taken (`FewRemovedTest`).
The simulation still excuses a repeat after a sleep, since its store nodes restart and forget at random.

**Tests.** `SleepingIT`, `SleepTest`, `SleepingResumesTest`, `FirstDeltasTest`, and `RoundTest.aSleeperIsWokenOnlyAsFar…`.
