# Two spellings of one double were unequal

**Found by** a tester of filters.

**How it showed.** `1e23` did not equal `9.999999999999999E22`, although the manual says that numbers past 64 bits are
compared as doubles.

**Cause.** From 2^53 on, a value keeps what its nearest double is short by, so that 64-bit ids stay apart. That was
compared at any size.

**Fix.** Past 2^64, a number with a point or an exponent is stored without that part. The first fix [changed the
comparison](bug-upgrade-changes-long-numbers.md).

**Test.** `FactsTest.pastSixtyFourBitsTwoSpellingsOfOneDoubleAreEqual`.
