# A search of the store: postings with places, one walk for a node, and neighbourhoods

**Problem.** A question cost about 600 µs in a cluster, and a surge's newcomers ask 9,000 a second for the same ten words in one place. The aim was 50 µs, whatever the number of shards and segments.

**Method.** `QuestionBench` with 6.2 million short posts: four shards, each with five segments and a tail of 30,000. A question has 1 to 5 words and asks for k and its spares, and a third have a filter.
Times are µs of one thread's processor time, for all four shards. They are from a 32-core AMD EPYC with a load of 50 to 300, so they are high, and differences of a tenth mean nothing.

| | anywhere | one of a crowd |
|---|--:|--:|
| Before | 550 | 600 |
| Trees for terms, and coarse cells in the tails | 433 | 393 |
| Those and one walk for all shards | 365 | 341 |
| Those and neighbourhoods, with the shards apart | 438 | 118 |
| **All three** | **340** | **77** |

The first row and the last two were run in turn, and the two between them in one earlier run. So **a crowd is near the aim, and a lone question is not**.

## What was built

**A tree for each term** (`TermTree`). The old walk went down one tree of all docs, and at each box jumped into each term's postings to see whether it had any. With two segments that walk was 65% of a question, and half of it was those jumps.
Now a term has its own boxes, and a posting has a cell of its leaf's box in 30 bits. Six spare bits of the doc's number give its age, which stands in for the old tree's latest positions.
Postings stay in the order of their docs, so merges and the test for a phrase's other words did not change. A posting takes 8 bytes and not 4.

**Coarse cells** (`CoarseCells`). The tails were a quarter of a question, since each posting fetched a vector of 24 bytes. One int for each doc now rules out nearly all, and they are 6%.

**One walk for a node** (`Asker.teams`, `View`). Apart, the shards read 43 records for a question. Together they share one bound, and one message, parse and change of thread, which this benchmark does not count.
An ask that is refused or unanswered is split into the old ones, so nothing that handles faults had to change.

**Neighbourhoods.** A segment never changes, so its nearest postings to a place never go stale: liveness is still read from the states, and new posts from the tails. That is why it needs none of the care that [standing surveys](standing-surveys.md) did, and it serves questions about the past too.
Beyond its last ring the search goes on in the file, so a neighbourhood that is too small costs only time.

## What it costs

| | short posts: before | after | 100,000 listings: before | after |
|---|--:|--:|--:|--:|
| Bytes of a post in the files | 257 | 282 | 2,993 | 3,657 |
| µs of checkpoints and merges for a post, while filling | 6.3 | 7.4 | 37 | 47 |
| The same while posts leave | | | 73 | 81 |
| µs for a question to one shard | | | 318 | 332 |
| The same if 1 post in 10,000 passes its filter | | | 3,500 | 2,456 |

The listings are from `ContentsBench`. Merges go by size, so the two sides did not end with the same segments: listings had one before and three after. **Listings gain nothing for a plain question**, and pay a fifth more disk.

Writing the trees was 13% of a merge, and the digests of posts 16%. So a merge now copies the digests, fetches each posting's place once, and takes the curve four bits at a time. Together those took short posts' chores from 6.8 µs to 6.5 while filling, and from 11.0 to 9.0 while posts leave,
in one run each that also ended with other segments. The short posts' columns above are from before that, and the listings' from after.

## What was not

| option | verdict |
|---|---|
| One index of all shards on the heap, by word and place | The only one that reaches 50 µs: a model took 17 to 58. It needs 95 bytes of heap for a short post and 2 KB for a listing, where a record now takes 6. Every start would rebuild it, and every post would pay for it on three nodes, while there is one question for 30 posts |
| Exact coordinates in the postings | 12 bytes or more, and the record must be read anyway, since a term is a hash |
| Fewer segments | Each halving costs every post another merge on three nodes, which should be more than the questions save |
| A guessed circle from the asker | The shared bound does the same with no second trip |

## Where the rest goes

With the shards apart, a question followed 55 lists, one for each word, segment and shard. It opened 105 nodes and 105 leaves, and read 560 blocks. Copying and checking blocks is a third of the time, and finding the terms a sixth.
Most lists give no match, but a leaf of a small segment is so wide that it nearly always has the pin. So the cost still grows with segments and shards, at about 6 µs a list.

A crowd's time has no such peak. A quarter is the tails, and another the rows and records of its matches.

**Wrong guesses.** I expected four times from the trees, and twice from the shared bound. The trees gave 1.3 to 1.6, and the bound a sixth: the records that it saves were only a fifth of the time.
I also took a crowd to be cheap by itself, since its blocks are cached. It was as dear as any question, because the boxes of common words overlap, and each list opened four leaves.

**Tests.** `JointQuestionsTest` holds crowds to a brute force over several shards, with old and new segments, at a pole and on the date line. `DamagedIndexTest` spoils every block of the new postings. A small `market` with a surge passed its gate on four cores.
