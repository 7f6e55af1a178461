# Push or pull in the engine

300,000 newcomers on one spot have no radius yet, so every post with one of their words enters every result. Pushed, that is
72 insertions each, and each post walks over the whole crowd's memory.

Pulling sorts a word's posts by distance from a pivot, once. Each subscription walks them and stops when the triangle
inequality says that the rest are too far. That is right for any pivot, and the pivot moves when futile offers have cost a
sort. Posts from one exact place are passed over together, so ties cost one offer. No tree of posts is needed.

Only probes that touch 24 leaves and a sixteenth of their list are set aside, so ordinary traffic is never grouped. A word
then pulls if its probes would visit each leaf at least *n* times.

`bin/nearwatch bench engine --seed 2 --trials pull`: processor seconds for the subscribes (0.3 to 0.8 s of each figure) and
60,000 posts. One run on a shared machine, good to about 25%.

| posts a tick | push | n = 16 | n = 4 | n = 2 | n = 1 | insertions each, n = 2 |
|--:|--:|--:|--:|--:|--:|--:|
| 100 | 4.20 | 3.96 | 3.48 | 3.32 | 4.29 | 70 |
| 1,000 | 4.04 | 3.67 | 3.30 | 2.35 | 2.68 | 58 |
| 6,000 | 3.53 | 1.68 | 1.84 | 2.17 | 2.08 | 38 |
| 30,000 | 3.70 | 1.06 | 1.45 | 1.06 | 1.05 | 21 |

The default is n = 2, the best where ticks are short; with long ticks the choice is lost in the noise. The first guess was 4.

Pulling gains little in short ticks, where a word has a few posts and most of them do belong in the results. It pays as a
matcher falls behind and takes longer steps, which is when it is needed. It does not replace spreading a crowd over matchers.

A crowd on one exact pin with one word (`--trials surge --pin`) takes 0.38 s in two ticks. It leaves in 0.23 s, because the
curve key ends in the record's address and so finds one entry among equals by binary search.
