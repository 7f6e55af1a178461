# A clock that was once fast kept withdrawn posts on disk

**Found by** a tester of the store, on real processes.

**How it showed.** A store node's clock was a day ahead for one checkpoint. A post that was withdrawn afterwards was still in that node's segment after `erase_seconds`.

**Cause.** A segment is rewritten for a single removed post once it is a quarter of that time old, and its date was a day away.

**Fix.** A date in the future counts as old. If the clock has passed that date by the time of the removal, the wait is shorter than usual anyway. I began the same change for Raft's segments, and took it back: there,
as in the feed, any later file with a true date takes all earlier ones with it.

**Test.** `ErasureTest.clocksThatWereOnceAheadDoNotPutItOff`.

**Cost.** After a clock is set back, segments with removed posts are rewritten once, early.
