# A summary past 96 MiB closed its link every time

**Found by** a model reading the code.

**How it showed.** In a test with 75,000 phrases of 1,400 bytes in one group, a restarted router never got the summary. The test was stopped after ten minutes.

**Cause.** A matcher wrote a whole summary to the link in one turn, and a link closes with 96 MiB unsent.

**Fix.** `RouterLink.stream` writes each part once the link has room. Later requests wait behind it, in order.

**Test.** `HeavyTickTest.aSummaryThatIsMoreThanALinkMayHaveUnsentReachesANewRouter`.

**Cost.** The matcher keeps its copy of the phrases until they are sent. Not measured.
