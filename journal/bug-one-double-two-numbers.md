# Two spellings of one double were unequal

**Found by** a tester of filters.

**How it showed.** `1e23` did not equal `9.999999999999999E22`, although the manual says that numbers past 64 bits are
compared as doubles.

**Cause.** From 2^53 on, a value keeps what its nearest double is short by, so that 64-bit ids stay apart. That was
compared at any size.

**Fix.** It is compared only up to 2^64. Storing no remainder was the first idea, but a new post's `1e23` would then have
missed an older filter's `1e23`.

**Cost.** During an upgrade, a matcher of 0.4.0 still tells such a pair apart.

**Test.** `FactsTest.pastSixtyFourBitsTwoSpellingsOfOneDoubleAreEqual`.
