# A 410 no longer said whether an id was unsubscribed or lost

**Found by** a model reviewing the code.

**How it showed.** In a restored cluster, an id that its owner had ended read "unsubscribed, or lost".

**Cause.** The gateway guessed at a leap from the distance between the id's position and the answer's.

**Fix.** The guess is gone: the plan's gaps say which ids are lost, now [also for leaps of 0.1.0](leaps-by-the-clock.md).

**Test.** `GoneTest`, and `LeapsTest.aLeapThatLeftNoGapInThePlanGetsOne`.

**Cost.** None.
