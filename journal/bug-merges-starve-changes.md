# Merges of groups kept `progress` from a slow reader of changes

**Found by** a tester who read the code.

**Cause.** A merged group began with no history, so it knew no result as of a round that was under way. That round was given up. A reader whose rounds are longer than the time between merges so got no `progress`.

**Fix.** The child gets both parents' histories, as the children of a split get their parent's. The trap is that the halves of a split share their parent's steps, which would be undone twice if they merged again.
So a merged history begins no earlier than the older of its parents' last splits, and a round that spans such a split and merge is still given up.

**Tests.** `HistoriesTest.anAimOutlastsAMerge`, which failed first, and `trapHalvesThatMergeAgainKnowNothingFromBeforeTheirSplit`. The starvation itself was not run.

**Cost.** One sort of the steps at a merge.
