# A retry of stored long posts waited for a feed that rested

**Found by** a model testing the [pacing of long batches](bug-costly-posts-delay-all.md), which caused it. A second sending of 60 posts of 15.5 KB got no answer for 16 s. The clients leave after 10 s.

**Cause.** A piece counts as unmatched until a matcher moves. Duplicates take no position, so on a resting feed nothing moved, and each piece waited until that was taken for a standstill.

**Fix.** A piece that is all duplicates is not counted.

**Test.** `LongPostsTest.aRetryOfStoredPostsDoesNotWaitForAFeedThatRests`, which failed first.

**Cost.** None.

## A batch of swollen posts had no limit at all

The same model timed 1,000 hyphenated posts of 15 KB at 23.8 s, against 9.0 s before the pacing, on a busy machine.

**Cause.** Their spellings make them many times their text, so they are stored in runs of a megabyte, one after another. The 5 s began anew with each run, and nothing limited the number of runs.

**Fix.** All runs share 5 s from the end of the upload. A later run waits only for what is left, and lines that have not begun by then get 429. Later runs could already be refused for lag, so callers had to handle that.

| rejected | why |
|---|---|
| Only sharing the wait | The time goes into parsing and storing a hundred megabytes or more, and not into waiting |
| Counting from the request's first byte | A slow upload would then store one run for each try |
| Sending the answer line by line | The clients limit the time of the whole answer, and so do many others |

**Tests.** `OverloadTest.aBatchThatSwellsIsAnsweredInTimeWithItsLastLinesRefused` and `LongPostsTest.aLaterRunOfABatchWaitsOnlyForWhatIsLeftOfItsTime`. On real processes, with three times as many busy threads as cores,
the answer came 22 and 27 s after the last byte, and now 7 s after it, with 120 and 192 lines stored.

**Cost.** A caller must send the refused lines again, and only those: the stored ones take time as duplicates too. The upload itself is as slow as before, since each line is parsed as it comes: 4 to 8 s in those runs.
