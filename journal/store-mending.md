# Mending a shard from damaged copies

**Problem.** One flipped bit in each copy [lost a shard](bug-scattered-damage-loses-shard.md), since only a sound copy could be fetched.

| Option | Verdict |
|---|---|
| Borrow the bad block | Nodes cut and merge their segments at different times, so no other has that block |
| Borrow bodies through the clients' call | Only live copies answer that, and a copy whose last line or table is damaged is not live. Nor does it say which positions to ask for |
| Mend the open contents, and queue the removals that cannot be applied | A second way of applying the feed, and no help for files that do not open |
| **Mend the checkpoint from the others' checkpoints, and follow the feed again** | Chosen. All that it reads never changes, so it runs off the loop, on open and closed copies alike |

A segment needs only its records and rows. Each position is in a row and in a table, and the rows can be found without the last line, since they end with their own offset. All else is made again, so even a lone copy mends most of a file.

A lender's checkpoint may be later, and lack a post that was removed since. The mended copy then lacks it too early. So it must pass through the lender's position, checksum and trail before it answers or saves, which also proves that the lender was of its history.

**What failed.** With a random bit flipped in the segments of most copies, 4 of 14 seeds stayed unmended for want of a record. I had assumed that damage in different places is in different blocks. But small segments are often alike on all nodes, and one block has several posts, or thirteen rows.
So as a last resort the block's CRC-32C locates a single flipped bit. It never takes two to four for one. It takes noise for one flipped bit once in two million blocks, so it is tried only after every lender, and on eight blocks of a file at most.

The cluster's simulation then found a post twice in a mended copy. I had taken a segment to be either readable or not. While reads failed, a patch had reached into its neighbour, which was sound a moment later and stayed.
Each segment now begins after all that the ones before it cover.

**A checkpoint** has the only record of which docs are live, and no other node has the same. Its file now has the frame twice, which 0.4.0 reads as before.

A fetch still comes first, so the common case is unchanged. A mend reads the whole shard and takes the place of the node's one merge. It has not been timed on a large shard.
