# A crowd shares one question across ticks

The first version [gained nothing at full rates](speed-first-trials.md), and was taken out. It is back with two changes; see [why the door closes](surge-door.md#a-crowds-fills).

**Problem.** In `market`'s surge, 30% of the newcomers want existing posts, for the same ten words in one place. Each asks all four shards, at about 520 µs, and those searches fill the cores. A [survey](store-for-a-market.md#surveys) is shared only within a round,
and a surge that is served on time brings a matcher too few in a tick. The aim is 50 µs.

## The design

Once 16 newcomers have asked a matcher about one cell and keyword within a period of 1.5 s, its survey **stands** (`StandingSurveys`). The first question brings the 512 nearest posts. Each later round asks only for those in that circle which have come since.
The next period begins afresh. No record, message or file changes.

| what could go wrong | why it does not |
|---|---|
| A post has come since | Every round still asks the store, at or past its last widen |
| A post has left since | The fill gives the position of the *first* answer as its `readAt`, so the log strikes that post out |
| A result that lost a post is given it again, round after round | Only a newcomer's first want is served. Any later one has a widen of its own, and is asked as before |
| Shards answered at different positions | The next question starts at the least, and a post that comes twice is kept once |
| The log's retry keys do not reach back so far, or there was a leap | The log refuses the fill, and any failure ends all standing surveys. So does a copy that is loaded or dropped |
| The circle is too small for a newcomer | That is tried before it joins, so it loses no trip to the store |
| The heap | At most 32 stand, which is 9 MB with the longest attributes. That is not in the matcher's reported bytes |

A first prototype served every want from the old survey, and kept it through refusals. By reading, that repeats a fill of struck posts until the survey is renewed. Without the end at a failure, a test with a short retry window had 3,088 failed wants, where it now allows 400.

## What it gains

`ContentsBench` with short posts, in µs of processor time for one shard. These are the second rounds of one run each, on a busy 32-core machine. The larger run was under a profiler.

| | 150,000 posts, 5 segments | 600,000 posts, 3 segments |
|---|--:|--:|
| One newcomer's own question | 95 | 107 |
| The same in an eighth of its circle | 42 | 50 |
| A survey of 512, with attributes | 644 | 1,185 |
| What the last 200 posts add to it | 4 | 11 |

The last row repeats 1,000 questions, so its cache is warm, and no row counts messages or the matcher's picking. A survey costs 7 to 11 own questions, so 16 newcomers in a period pay for it, if one keyword serves them.
In the simulation, 800 newcomers in batches of 8 took 785 questions without this, and take under 400 with it, most of them of the cheap kind.

**This code has not been timed in a cluster.** The prototype was, on 0.5.0 with a small `market`. It took the surge's searches from 2.05 cores to 1.22 with four shards, and from 1.0 to 0.48 with one. At the size for 32 cores, the prototype, one shard and two changes to delivery together still failed the gate.

**What it costs.** A newcomer whose nearest posts have left since the survey gets fewer spares, or needs a second trip. So a mass removal in a surge makes newcomers wait longer. That was not timed.

## Not built: a cost that does not grow with shards

The first row is the finding. Four times the posts cost a shard an eighth more, so four shards cost about 380 µs where one costs 107. Each finds its own k nearest, and three quarters of that is thrown away.

Of 503 samples in the larger run's searches, with surveys among them, about 39% open boxes and jump in postings, 31% read rows and records, 11% begin (terms and sieves) and 11% scan the tail. Copying and checking blocks is 36%, spread over those.
So fewer segments alone would save little: at most the beginning and part of the boxes.

| option | expected | price |
|---|---|---|
| Send the shards a guessed circle, from a neighbour's last answer | From 95 toward 42 µs a shard, by the second row | A second trip when it is too small |
| One walk over all the shards that a node holds, with one bound | Reads k records, not 4k. Each segment's descent remains | A message that names several shards, whose copies stand at different positions. It helps only while a node holds several |
| An index by word and place, with coordinates in the postings, held whole | A stand-alone model took 17 µs at 1.5 million posts, and 58 at 25 million | 95 bytes a post. The model has no updates, phrases, checksums or past, and each holder needs every shard's posts |

Only the last can reach 50 µs for a lone question. The first changes no format, and should be tried first.

**Tests.** `SurveyTest` holds standing surveys to a brute force, under removals and shards that lag. `NewcomersShareSurveysTest` fails if the fill gives the latest position, if new posts are not asked for, or if a refusal ends nothing.
`StoreSeedsTest` seldom has such a crowd. So it was also run once with surveys that stand from the first newcomer, in cells of 190 km. It passed, with 286 answers built on an earlier one. No test with real processes was run.
