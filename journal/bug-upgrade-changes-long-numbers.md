# During an upgrade, two copies gave different results for a filter on a long number

**Found by** a tester of upgrades, with a filter on a number of 20 digits.

**How it showed.** At one position, a matcher of 0.4.0 gave the one post with that number, and an upgraded one gave its neighbours too.

**Cause.** [A fix](bug-one-double-two-numbers.md) had changed how stored values are compared, with no format level.

**Fix.** The comparison is that of 0.4.0 again. It goes by the doubles alone unless both values have a remainder, so the gateway now gets the same effect by writing none. Every release reads that alike, so it needs no level.
A remainder of 0 would not do: a new `1e23` would miss an old one. Plain digits keep their remainder, since they are ids, which 0.4.0 told apart.

**Test.** `FactsTest.longerIdsInPlainDigitsStayApart` failed before.

**What is left.** Two spellings of one double that 0.4.0 has both stored stay unequal.
