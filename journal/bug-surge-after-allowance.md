# After a million newcomers, a surge landed on one matcher

Found by a model testing known bugs. Five crowds of 300,000 came and left, and 99% of the next surge landed on one of four matchers.

**Cause.** The log dealt at most a million newcomers into lanes, to bound the harm of an import that is sorted by place, and kept all others at home.

**What failed.** Version 5 of the feed's rules [restored the allowance](placement-watches.md) after about 8 s without a surge anywhere. Crowds that follow one another more closely still shared it,
and so did a surge after a sorted import. The same case still gave 214, 0, 99,274 and 512.

**Fix.** Version 6 has no allowance. The next town of a sorted import cannot be told from a surge, so any rule that keeps the one at home keeps the other too. The planner sorts the lanes afterwards.
The older rules remain, for entries that name them.

**Tests.** `AdmissionTest.surgesWithNoPauseBetweenThemAreAllSpreadAlsoAfterARestart` and `aSurgeRightAfterAnImportSortedByPlaceIsSpread`. The first case gave 0, 23,454, 53,506 and 23,040 in one run, and 46,835, 0, 6,061 and 47,104 in another.

That is twice a fair share. The planner moves lanes while it balances the five crowds, and did not [part them again](bug-lanes-pile-up.md) once they were empty.

**Cost.** A large sorted import puts more into lanes, so fan-out is higher for longer. The sorted import of 3 million in the manual deals 731,000, and is as before: fan-out 34.1 after a minute.
One of 8 million dealt 2.75 million, where the allowance was a million, and had a fan-out of 49.8 at the end of loading, against 48.9 for the smaller. How long its sorting takes was not measured.
