# The sink mangled a map's keys, and numbers in text

**Found by** a tester of the sink. A time as a key became `Wed May 18 03:33:20 UTC 2033`, which merged the entries of one second. Bytes became `[B@46b9e4b1`, and a decimal in a title `5E+3`.

**Cause.** Those two places used Java's own `toString`.

**Fix.** They are written as values are, and without an exponent. Keys that still collide make a dead letter.

**Test.** `PostMappingTest.aMapsKeysAndNumbersInTextAreWrittenAsValuesAre`.

**Cost.** Such a post is edited once, at its next record.
