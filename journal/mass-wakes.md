# Waking a million sleepers

**Problem.** At full size (100 million posts, 12 store nodes of 4 cores, 4 shards) a million sleepers that were watched at once took 112, 160 and 270 s to wake, in three runs. The aim was 45 s, with everybody else within 2 s.

**Result.** With the changes below, but for the last line's read and the read of one byte, they woke in **44 s**, in one run (663a82a0). That meets the aim with no margin. From one shard's cost I had expected 20 to 30 s.
The store made 24,300 fills a second on 27 cores, so a wake cost it 1.1 ms with its bodies, and 14.5 cores were idle. **It still had 32,000 major faults a second**, a quarter of the first run's worst. The counters do not say whether
that build's marking kept too little, or the files did not fit beside the heap. Matchers' loops were 56% busy.

**How I knew where to look.** The run of 112 s had counters and profiles. In its first 32 s the store made 1,300 fills a second, with 126,000 major faults a second, 9 cores in the kernel and 8 waiting for disks. Then it made 15,000 on 23.5 cores,
still with 60,000 faults. Of the searching threads' samples, 56% were in the read of a record. Matchers, gateways and the log were two thirds idle.

**Method.** `FullShardBench` has one shard of that store: 25 million posts in 16 segments, and a tail. Two or more builds ran in one process, taking turns every 1,024 questions, and all gave the same answers.
Times are µs of one thread's processor time for one shard, so a wake costs four times that. The machine, a 32-core AMD EPYC, had a load of 50 to 130, and differences under 4% mean nothing.

## The roofline

A question to a shard followed 47 lists, one for each word and segment. It opened 123 nodes and 80 leaves, read 453 blocks, and judged 20 records.

| | µs for a shard | a million, on the 40 cores that hosts left |
|---|--:|--:|
| As it was, with all pages cached | 250 | 25 s |
| The same question again and again, so that nothing misses the processor's cache | 170 | |
| **Now** | **147** | **15 s** |
| The records alone, which any design must judge | about 20 | 2 s |

So cached pages alone would nearly have met the aim, and the first change is the large one.

## What each change gains

| | before | after |
|---|--:|--:|
| Keep segments cached: the clock's time for the first 1,024 questions, from an empty cache on a busy disk | 47 ms each | 9, and the next 1,024 took 0.7 |
| Read a segment's last line in order: opening that shard from an empty cache | 18.7 s | 2.8 |
| Read a node or a leaf with one copy | 242; 256 | 232; 248 |
| Rank it in one pass, in integers and floats | 232; 248 | 223; 234 |
| Open the boxes round the pin without the heaps | 223; 234 | 206; 216 |
| Segments of up to 2 GB, so 10 and not 16 | 210; 222 | 145; 146 |

The first two rows are one run each.

**Keeping segments cached** (`CacheKeeper`). Those machines drop pages that lie idle, and nobody asks during the load. A page that comes back by a fault is a small one, so it stays dearer.
Every 10 s a thread now marks what is cached as used, and reads the rest as huge pages. A pass over 6.6 GB takes 0.05 s of processor. It reads only while a 16th of the memory is free, so a store that is larger than its memory is not read round and round.
That was the objection to reading 2 MiB at each fault. Locking the pages would need a privilege, and a limit that the node cannot know.

This machine drops pages too, though slowly. In nine minutes an idle copy of the shard lost 313 MB, while a kept one had 6 MB read again. A first form marked them only through a passing mapping, every 30 s.
It lost about as much as the idle copy, 13 MB for 18 in a quieter spell, so each huge page now also gets a read of one byte.

**Larger segments.** A model of the merge policy, with 15,000 posts a second and lifetimes that are exponential or even, gave these. The disk was 11.6 to 12.2 GB throughout.

| largest segment | segments | merged bytes for a new byte |
|---|--:|--:|
| 1 GiB, as it was | 15.0; 14.0 | 3.8; 3.6 |
| 1.5 GiB | 12.9; 12.1 | 3.7; 3.3 |
| **2,000 MiB** | 9.8; 10.3 | 3.9; 3.7 |
| 3,000 MiB, whose records would not always fit a row's four bytes | 7.9; 8.6 | 4.3; 3.6 |
| 2,000 MiB, and a last merge that grows by 1.4 and not 1.7 | 8.7; 9.0 | 4.5; 4.1 |

**It costs** up to 1 GB more of disk that a node keeps free, and 0.4 GB more of heap in a merge. So only a copy of over 4 GiB has them. Each new post and each lookup also probes every segment's filter of ids, and gains alike, which was not timed.

**A backlog of wakes waits its turn.** All wakes were prompt, so a read stood in one queue with every matcher's open calls, which held a quarter to half a second of work. A full round of wakes now goes behind reads and watched fills.
It has four of the store's six threads, where it had all four. Fills that nobody watches share those four, in order, and had two.
In `MassWakeTest`, where a search takes up to 400 ms, a read during a mass wake took 848 ms before and 463 after. A first result that does not wait for its wake is still prompt, and a crowd gets a few of those.

## More shards, on different sets of three

A question needs every shard, so the shard with the weakest three nodes sets the pace. More shards for each node would spread a slow node's work. But each shard has its own small segments and tail, and gives a generous share of the matches.
One shard of 8 took 100 µs, and one of 12 took 87. With those costs and a perfect choice of copies, these are the rates, where four shards on even nodes are 100:

| of twelve nodes | **4 shards** | 8 | 12 |
|---|--:|--:|--:|
| All are alike | 100 | 75 | 57 |
| One has half its cores | 83 | 72 | 55 |
| Six lack 22 to 52%, as in one real run | 68 | 61 | 47 |
| Two of one shard have half | 67 | 69 | 53 |
| Two of one shard have stopped | 33 | 50 | 48 |

So more shards win only when two of one set are all but gone, and cost a third more at all other times. They also make a loss of three disks likelier to end a shard. **The layout stays, and so does the weakest shard's pace.**
With a given layout nothing else can help, since no other node has the posts. The choice among a shard's copies stays too: it goes by the answers that each owes, and one slow copy cost only its share.

## What was not built

| option | verdict |
|---|---|
| One question for a wake | The second asks only for posts that are newer than the first answer, and takes 13 µs. To drop it, the widen must come first, at a guessed radius. Too wide a guess floods routers, and too narrow a one costs a whole second search |
| Wake neighbours together | Of one region's 20,000, sorted by place or by commonest word, each took 238 to 307 µs, against 310 to 380 shuffled with a few pages cold. That is the most that it could give: a node gets 32 at a time from 18 matchers, whose groups are regions already. With the pages kept, no read of the disk is left to share |
| One more index, of all large segments | By count it halves the lists, since the small and the newly rewritten segments stay apart. It takes 1.1 GB and about 35 s of processor every few minutes |
| Scan all postings for a huge batch | It wins only from about 100,000 questions at once |
| Fetch every second cache line ahead, or only the first | 285 and 270 µs, for 257 |

## Wrong guesses

- **That two questions cost twice one.** The second is a twentieth of the old first.
- **That a question mostly waits for memory.** Two thirds was computing, spread so evenly that three changes gave a sixth. One constant gave twice that.

## What stands in the way

A list still costs about 4.5 µs, and a question follows 30 in each shard. Only shards by place would ask fewer, and edits need shards by id.
