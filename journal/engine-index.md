# The engine's index

Figures are from one core of a 32-core AMD EPYC virtual machine shared with builds and clusters (load 7 to 90). The same code
varied by 2x from minute to minute, so variants were loaded side by side in one JVM and given the same batches in turn, and
the median of the rounds' ratios was taken. Two copies of one variant still differed by up to 6%.

## The problem

At a million subscriptions a post's words lead to about 16,000 entries and change 11 results. A flat list scans them all. On
this machine a dependent load from 300 MB took 200 ns, and even from 8 MB 115 to 144 ns, while independent loads took 10 ns a
line. So the design is about overlapping misses. The budget of 300 bytes a subscription decided the layouts.

## What was chosen

- **Results as a function of a set.** An offer compares rank and position and drops a post that it has. A batch can then go
  word by word, in any order, with subscribes first. Everything else rests on this.
- **14-byte entries.** Sixteen would add 21 bytes to the 289 measured. A rank needs only 59 bits and a position 53.
- **Balls in space**, as three ints with the radius in a spare byte: 16 bytes an entry, and no cases for poles or date line.
- **Two levels**, with one scan for both. A post scans 812 directory entries and visits 23 leaves, 7.5 of them with a hit.
- **Lazy tightening.** Only the ball that a post fell into shrinks. That costs 15 candidates for 11.2 insertions, and spares
  back pointers and two more misses for each insertion.
- **One word kept for each term.** A match is one comparison of bytes for each word of a post. Only subscriptions with a
  phrase or a colliding word carry their own keywords.

## Tuning, as time relative to the variant before

| tried | 100,000 | 1 million | kept |
|---|--:|--:|---|
| sort a batch's words by term | 0.98 | 0.95 | yes |
| warm 7 lines of a leaf and 5 of a list, not 6 and 3 | 0.99 | 0.95 | yes |
| read each block's size, then warm exactly that | 1.24 | 1.16 | no |
| warm the leaf four ahead while scanning, not in stages | 1.09 | 1.14 | no |
| leaves of 16, not 32 | 1.03 | 1.04 | no |
| leaves of 60 | 1.00 | 1.04 | no |
| pages of 4 MiB, not 256 KiB | 0.99 | 0.98 | no |
| near-smallest leaf balls (commit f3a402d) | 1.05 | 0.99 | no |
| warm whole directories | 1.02 | 0.97 | no |
| scans of fixed length, and hits taken without branches | 1.03 | 1.03 | no |

The scalar twin ran 225,000 and 101,000 posts/s where the Vector API ran 399,000 and 162,000 (separate runs).

Wrong guesses. Flight Recorder put a quarter of the time in the vector loops, which take 11 and 18 ns a call on cached data.
Timers round the stages showed 57% in warming, 25% in scanning and 13% in judging and tightening. Better leaf balls cut
visits from 23 to 19 and gained nothing, probably because the visits spared were to wide leaves that stay in the cache.

## Split, merge and read

Filing entries one at a time was expected to take 15 ms for 60,000 subscriptions. A split took 163 ms, a merge 97 and a read
76, since each entry cost three serial misses. `Loader` now sorts the entries by term and builds each list once: 36, 29 and
43 ms. A summary that goes by subscription instead of by term fell from 53 to 17 ms.

## Narrowing

In 100 groups, narrowings took 0.49 of the 1.63 µs for each post and group. Passing over balls inside the box so far, instead
of only those inside the widest circle, made that 0.23 of 1.46.

Four faults were planted: no slack in a ball, no comparison of bytes, no offset in the pull's triangle inequality, and
pruning that ignores a ball's radius. The last got through, because in the awkward worlds nearly every term has an unfilled
result and so a box of the whole globe. `aNarrowedBoxHoldsEveryCircleOutToItsEdge` was written for it, and catches it.
