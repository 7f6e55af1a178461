# Questions that few posts pass

## The problem

A search read the record of every near post with its rarest word, until enough had passed. With a filter that one post in 1,000 passes, that is nearly every post with the word. The node did nothing else meanwhile,
the other 63 questions of the call waited, and a search that outlasted the client's patience would have been asked again for ever.

## Making a filter cheap

| option | verdict |
|---|---|
| A term for each attribute and value, with prefix terms for ranges | Not built. A range is dozens of lists, and the walk restarts each list whenever it turns back |
| The attributes' own bytes, apart from the text | Not built. Exact, but at about 100 bytes a post most candidates would still cost a block each |
| Lucene's doc values | Not built. Each name is a field, and users choose the names |
| **A column of 32-bit codes for each common name, and one sorted table for all rare ones** | Chosen. A code is a number's float, or a hash. It only proposes, and the record decides |

`ContentsBench DIR listings 150000 128`, one run each, side by side on one core each of a busy machine. Mean and p99 in ms, of the first round; the run with neither was stopped before its second.
The shares are counted work, and do not depend on the machine.

| question | neither | columns | columns, and all words from the postings |
|---|---|---|---|
| no filter | 3.0, 44 | 3.1, 46 | 2.3, 17 |
| the same, within an eighth of its circle | 0.8, 16 | 0.7, 12 | 0.4, 4 |
| 1 in 5 passes | 4.7, 40 | 2.5, 23 | 2.7, 24 |
| 1 in 1,000 | 71, 270 | 1.9, 8 | 1.7, 6 |
| 1 in 10,000 | 104, 444 | 2.2, 10 | 1.9, 8 |
| 1 in 400, by a name that 1 in 40 has | 52, 229 | 5.2, 32 | 4.3, 20 |
| `none` forbids the keyword itself | not reached | 150, 647 | 141, 644 |
| share of unfiltered questions that are costly | 11.6% | 11.6% | 8.6% |
| the same at 1 in 1,000 | 84% | 34% | 34% |

I had taken unfiltered questions to be cheap. They were not, because of phrases of common words, so a candidate's other words are now looked up in the postings before its record is read.
`none` cannot be treated so: a term is a hash, and is filed for barred words too, so it never proves a mention. Pairs of words were not indexed, since respelling makes it unclear which words are neighbours.

## Giving way

Some questions stay long, so a search is now made in steps of counted effort, about 2.5 ms each for listings. Counting, and not a clock, keeps the simulation able to test it.

- **A cursor that the client sends back** would keep the node free of state. But copies have different segments, so a cursor within one means nothing to another. A cursor by distance fails for a crowd at one point.
- **The node keeps the search**, and says ten times a second that it goes on. This was chosen. The answer has the position of its first step, and the log strikes what has been removed since, as for any fill.

A question that needs a second step is left out of its call's answer, and the matcher asks it alone. That wastes the first step, for a third of the questions at 1 in 1,000.

## Left

A search still walks all of a common word's postings when almost nothing passes, which grows with the shard. The least and greatest code of each box, or a term for each value, would cut that. A shard of 6 million listings was not measured.
