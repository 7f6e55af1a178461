# Keywords with many spellings swamped the store, and a busy store was given more work

**Found by** CI, in which `TwoMachinesReturnIT` waited three minutes for health while about 200 results on each matcher waited for fills. It had passed before.

**Why only now and then.** The checker begins every word with a random tag of letters and digits. That reads as a model's number, so a question has from 3 to 34 spellings on average, by the tag.

**Cause.** The store paid for each spelling. It looked up the same words in the postings again, scanned the post again, and judged a post once for each term that proposed it. A crowd asked one survey for each spelling.
Once the store was slow, four rules gave it more to do:

| Rule | Seen, in one run each | Now |
|---|---|---|
| A turn of over 1 s counted as a hung disk, and the queue behind it was refused | 181 refusals for 1,538 asks | It is stuck only if it ends no step for that long |
| After 200 ms of silence, open searches went to the next copy too | 464 of those asks were sent again | One that a node has said it is working on is left to it for half of the client's patience |
| A survey for 512 posts had one step, like any question, and so was passed over. Its whole crowd then asked alone | 3,644 members went unserved in two minutes, and 2 after the fix | It has a step for each 32 posts |
| A group's other copy asked for all that took over 300 ms | A write alone took 550 to 750 ms to come back | It allows for the time that its own refills take, up to 3 s. Watched results keep the 300 ms |

**Fix of the search.** Each distinct word is looked up once for a post, the rarest first, through a cursor of its own. A keyword's spellings have the same letters, so one search for those rules them all out. A survey is for a keyword, with all its spellings.

Mean processor time of 500 of the checker's questions in 20,000 of its posts, with only the quick compiler, on a busy machine, one run each. The answers were the same.

| Tag | Spellings | Before | Each word once | And a cursor for each |
|---|--:|--:|--:|--:|
| `qabcdefgh` | 3 | 4.0 ms | 2.2 ms | 1.7 ms |
| `qaywz99s5` | 13 | 25.3 ms | 4.3 ms | 3.0 ms |
| `qa1b2c3d4` | 34 | 62.2 ms | 9.8 ms | 5.3 ms |

**Tests,** each seen to fail before: in `CostlyQuestionsTest`, `sixteenSpellingsTakeLittleMoreEffortThanOne`, `aQuestionForACrowdIsNotCostlyJustForItsManyMatches` and `searchesThatAreUnderWayAreNotAskedOfAnotherCopyForAShortStall`;
`RoundTest.aKeywordIsOneQuestionHoweverManySpellingsItHas`; and `RefillsTest.whenEveryRefillIsSlowTheOtherCopyStillLeavesThemToTheSource`. The rule for stuck turns has none, since simulated work takes no time. On real processes its refusals fell to 0 and 2.

**Wrong guesses.**

- That a recent commit had caused it. `b5272283`, from before recalls, fails that test on two cores too. Recalls were 2 to 18% of the store's searching.
- That the tag's first eight letters filed all posts under one stem. None was.
- That the cheaper search would be enough. The test still failed with it alone.

**Cost.** A store node that freezes in the middle of a long search delays that fill by 1 s, and not 0.2 s. If a source is cut off from the store just after refills were slow, unwatched results wait up to 3 s for the other copy. No benchmark was run.

## The rest is a crowded machine

The test runs 17 nodes on two or three cores. Five log nodes took a third of the processor time, and all compilers together a quarter. So where `up` starts over five nodes to a core, log nodes and planners now use only the quick compiler.
In one pair of runs that took the log nodes from 0.70 to 0.43 of a core. The same for store nodes nearly doubled the time of a search, and was dropped. Only the last run of each of the last two rows below ran side by side, and the machine's other load varied much.

Seconds until the cluster was healthy, before the loss and after the return. The test allows 180 for each. All runs had the tag `qa1b2c3d4`, the worst of six tried, on a virtual machine whose other cores were busy.

| Code | Three cores | Two cores |
|---|---|---|
| Before | failed the first wait | not run; with two cheaper tags it failed one wait or the other |
| The cheaper search alone | 91 and 116 | failed the first wait |
| And the four rules | 43 and 80; 85 and 112 | failed the first wait |
| And the quick compiler | 30 and 34; 25 and 38; 61 and 83; 42 and 84 | failed the first wait |

`ZonesIT` passed once on two cores with that tag, in 619 s.

**Left.** On two busy cores a write takes 0.5 to 1 s to come back in the feed, and a refill needs two. So some result has nearly always waited for over a second, and the cluster rightly says that it is not healthy.
