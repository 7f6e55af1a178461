# A busy watch stayed on a gateway that could not serve all of it

**Found by** a model testing the clients. After a split that one gateway could not learn of, some subscriptions of a watch got no more results, for as long as others did.

**Cause.** Any event reset the timer for leaving. Java's `Changes` also never told its `Pulse` of a progress, so its doubled wait never came down.

**Fix.** The timer runs from the last progress. By itself that would starve a stream that needs longer than the longest wait to reach its first progress, such as all
changes from position 0. So the wait doubles without bound while events come, and a new watch's first results count as headway.

**Test.** `PulseTest.aBusyStreamWithoutProgressIsLeftButGetsEverLongerToCatchUp`, `ChangesTest.aProgressCountsForThePulse` and `watch.test.js`.

**Cost.** While a group is lost, busy streams reconnect at doubling intervals. A round of changes that takes over 32 s of waiting is begun again until the wait has outgrown it.
