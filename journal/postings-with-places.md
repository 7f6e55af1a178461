# A search of the store: postings with places, one walk for a node, and neighbourhoods

**Problem.** A question cost about 600 µs in a cluster, and a surge's newcomers ask 9,000 a second for the same ten words in one place. The aim was 50 µs, whatever the number of shards and segments.

**Method.** `QuestionBench` with 6.2 million short posts: four shards, each with five segments and a tail of 30,000. A question has 1 to 5 words and asks for k and its spares, and a third have a filter.
Times are µs of one thread's processor time, for all four shards. They are from a 32-core AMD EPYC with a load of 50 to 300, so they are high, and differences of a tenth mean nothing.

| | anywhere | one of a crowd |
|---|--:|--:|
| Before | 590 | 590 |
| Trees for terms, and coarse cells in the tails | 360 to 430 | 320 to 390 |
| And one walk for all shards | 370 | 350 |
| And neighbourhoods | 390 | 88 |
| Neighbourhoods, with the shards apart | 450 | 130 |

The second and third rows of one run were 433 and 365. So **a crowd is near the aim, and a lone question is not**.

## What was built

**A tree for each term** (`TermTree`). The old walk went down one tree of all docs, and at each box jumped into each term's postings to see whether it had any. With two segments that was 65% of a question, mostly for boxes with no posting.
Now a term has its own boxes, and a posting has a cell of its leaf's box in 30 bits. Six spare bits of the doc's number give its age, which stands in for the old tree's latest positions.
Postings stay in the order of their docs, so merges and the test for a phrase's other words did not change. A posting takes 8 bytes and not 4: a short post's files grew from 257 bytes to 282, and its merges from 6.3 µs to 7.4.

**Coarse cells** (`CoarseCells`). The tails were a quarter of a question, since each posting fetched a vector of 24 bytes. One int for each doc now rules out nearly all, and they are 6%.

**One walk for a node** (`Asker.teams`, `View`). Apart, the shards read 43 records to find about 16. Together they share one bound, and one message, parse and change of thread, which this benchmark does not count.
An ask that is refused or unanswered is split into the old ones, so nothing that handles faults had to change.

**Neighbourhoods.** A segment never changes, so its nearest postings to a place never go stale: liveness is still read from the states, and new posts from the tails. That is why it needs none of the care that [standing surveys](standing-surveys.md) did, and it serves questions about the past too.
Beyond its last ring the search goes on in the file, so a neighbourhood that is too small costs only time.

## What was not

| option | verdict |
|---|---|
| One index of all shards on the heap, by word and place | The only one that reaches 50 µs: a model took 17 to 58. It needs 95 bytes of heap for a short post and 2 KB for a listing, where a record now takes 6. Every start would rebuild it, and every post would pay for it on three nodes, while there is one question for 30 posts |
| Exact coordinates in the postings | 12 bytes or more, and the record must be read anyway, since a term is a hash |
| Fewer segments | Each halving costs every post another merge on three nodes, which is more than the questions save |
| A guessed circle from the asker | The shared bound does the same with no second trip |

## Where the rest goes

With the shards apart, a question followed 55 lists, one for each word, segment and shard. It opened 105 nodes and 105 leaves, and read 560 blocks. Copying and checking blocks is a third of the time, and finding the terms a sixth.
Most lists give no match, but a leaf of a small segment is so wide that it nearly always has the pin. So the cost still grows with segments and shards, at about 6 µs a list.

**Wrong guesses.** I expected four times from the trees, and twice from the shared bound. The trees gave 1.6, and the bound a sixth: the records that it saves were only a fifth of the time.
I also took a crowd to be cheap by itself, since its blocks are cached. It was as dear as any question, because the boxes of common words overlap, and each list opened four leaves.

**Tests.** `JointQuestionsTest` holds crowds to a brute force over several shards, with old and new segments, at a pole and on the date line. `DamagedIndexTest` spoils every block of the new postings.
