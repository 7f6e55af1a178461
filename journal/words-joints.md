# A post stores its joints once, and the lookup walks them

**Problem.** A post stored a list of its spellings. A run over n hyphens has 2^n, so the list was capped at three hyphens, and at 448 KiB.
`tshirt ebike hifi usbc` missed "Kinder-T-Shirt, E-Bike, Hi-Fi, USB-C", and a list of tyres of 4 KB stored 448 KiB and still lacked some. See [words-definition](words-definition.md).

## What was chosen

The words as typed stay as they were. One last field names the hyphens that may be closed, and gives each word that reads otherwise as slots with up to four ways (`Respelling`).
Any choice of ways is a spelling, and all spellings have the same letters. So a router looks runs up by their letters alone, which does not branch, and then puts each phrase with those letters to
one shift-and pass over the slots (`JointWalk`, `KeywordScan`). The store makes the same pass. Old posts have no such field, and are read as before.

| option | why not |
|---|---|
| One choice for each gap, with no slots | Gaps depend on each other. "S 9,2" is `s9 2` or `s 9,2`, and free choices would let `9` find it |
| Try each joint open and closed while some phrase goes on | The filter knows only whole words. On 8,000 parts of "a-a-a", one subscription to `a a a …` would take 8,000 × 64 × up to 128 probes, and each further spelling as many. By arithmetic; not built |
| Make every joined word a term, like the words as typed | A million for such a post, in every engine and in the store's index. Routers now pass only those that somebody wants, and the store files a word of nine parts or more by its first eight bytes |
| List each post's keywords in a whole tick | That is posts times keywords. The tick lists each once, and past 4 MiB matchers look for their own |
| A budget of passes, past which the tick goes whole | A few hundred keywords and one short post could then make every tick whole |

## Checks

`PlainWords` had two bounds, what the page promised and what it allowed. It now has one, and no cap. It judges sizes before it closes hyphens, as the code always did, so the generator no longer leaves those texts out.
Of 572,191 pairs from three generators, the code differed on 3. Each was a keyword of over 16 spellings whose code, such as `55R16S21`, is cut down to two, as the page says. That cap is on the keyword's side, and stays.

For 615,000 texts, every run of words in the spellings that 0.3.0 stored was sought in the new record. Of the 19.4 million that it had found, none was lost, and the router and the store agreed on all.
One thing is found anew: "2m-x4" with its hyphen left out is now "2mx4" in full, where two bars used to outlive the hyphen. By reading, one is lost: `64` in "13,64G-Band", which the closed hyphen made a memory size.

## Cost

Made-up posts from 50,000 words, against 200,000 phrases. Times are µs of one thread, the median of three alternating runs on a 32-core machine with a load of 40; the worst took up to 2.6 times as long.
"Typed" posts have a hyphen, model or size in 20 words. Splitting is `Words.addField` and `Spellings.ofPost`, and the lookup is `RecordBatch.add`.

| posts | bytes of words | splitting | lookup |
|---|--:|--:|--:|
| 150 bytes, plain | 148, as before | 0.68 to 0.61 | 0.85 to 0.79 |
| 150 bytes, typed | 366 to 160 | 6.0 to 0.90 | 2.3 to 2.1 |
| 1,300 bytes, plain | 1,277, as before | 5.0 to 5.1 | 7.6 to 7.2 |
| 1,300 bytes, one hyphen | 1,554 to 1,293 | 22 to 6.5 | **8.8 to 13** |
| 1,300 bytes, typed | 5,828 to 1,371 | 107 to 7.1 | 33 to 18 |
| 4 KB of tyres | 458,344 to 8,383 | 6,900 to 46 | 1,700 to 88 |
| 16 KB of letters and hyphens | 194,035 to 39,998 | 3,000 to 230 | **1,100 to 10,600** |

A post with any joint has all its words laid out as slots, which is why one hyphen costs the router more than it did. A phrase takes a router 16 bytes more, and 8 more for each word, for the second filter and map.

Plain posts had seemed up to 20% slower to split than in 0.3.0. In five more alternating runs they took 0.61 and 5.07 µs, and 0.3.0 took 0.60 and 5.14, so that was within the noise.
A table in place of the three tests for a word's byte did not help: 0.63 and 7.40.

## Many phrases with the same letters

The walk is bounded by the post alone, but the passes were one for each subscribed phrase with a run's letters. A thousand spacings of ninety a's, against 16 KB of "a-a-a" with a space in every 51, took 210 ms.
Which of many patterns of gaps fit any of many places is a partial-match query, for which I know no method much better than trying them. Trying 64 places at once might gain a factor of some tens. Scalars in place of arrays for the state gained a third.

So a router now lays the post out once as rows of bits (`LetterBits`), and tries each phrase at 56 places at a time. The walk ends after 16 letters that no phrase begins with. A word of over 32 bytes counts as a phrase,
so joined words are looked up only to that length. These are medians of `RecordBatch.add` in ms of one thread, from one run each on busy cores.

| 16 KB of "a-a-a" against | a pass for each | rows of bits |
|---|--:|--:|
| 1,000 spacings that fit | 179 | 9.3 |
| 1,000 that nearly fit everywhere, and fit nowhere | 312 | 30 |
| the same, if a slot has two ways | 264 | 64 |
| two ordinary keywords | 10.1 | 1.9 |
| Instead, a listing of 200 words with nine hyphens, against two phrases that it has | 0.022 | **0.025** |

The work still grows with the phrases. A subset test on masks for each place is 8 million tests, and wrong where a slot's gaps depend on each other. A trie of the spacings shares only their first ten letters or so.
Testing a block's letters once for all its phrases might gain another factor of five. None of those was built.
