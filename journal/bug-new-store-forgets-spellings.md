# A restore that added a store took today's spellings away from `all` and `none`

**Found by** a tester of upgrades, with two procedures of the manual and no fault.

**How it showed.** An upgraded cluster with no store had respelled `"none": ["levi's"]`. After it was given a store, that search showed "Levis jeans", and one with the same word in `all` missed it. Nothing respelled them again.

**Cause.** With no store, a respell changes only the engine's memory, and the subscribe on disk keeps its old words. `StoreFounding` began from that record, and split only `keywords` again.

**Fix.** It adds today's spellings to every run, with the code that a respell uses. Setting the plan's `oldSpellings` instead would have mended it only some seconds after the start, and would have changed results.

**Cost.** One more parse of each subscribe, in each round of the founding.

**Test.** `OldFiltersTest.theyGetTodaysSpellings`, which failed with the old behaviour.
