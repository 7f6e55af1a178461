# A fast clock gives a post too long a lifetime (open)

**Found by** a tester of edits.

**How it showed.** Of three hosts, one was down and one a day fast. A post with a lifetime of 20 s got a day, and kept it after all was mended, even when it was put again. Nor did an equal put give a lifetime to a post from before the setting.

**Cause.** With two clocks nobody can tell which is wrong, so a lifetime counts from the faster, lest it end early. `Editor.edit` renews only to a later time.

**Not tried.** An equal put could set the time in either direction. Whether racing renewals and the store's table of expiries allow that has not been checked.

**Test.** `WrongClocksTest.anEqualPutMendsALifetimeThatFastClocksGave` is expected to fail. The simulation has more hosts, so there most of them are fast.
