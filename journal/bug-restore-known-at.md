# After a second restore, a resumed stream kept a lost post

**Found by** a model testing the operator's tools.

**How it showed.** A client resumed with a `known_at` that the backup held, got only `progress`, and went on showing a lost post.

**Cause.** `known_at` was void only if it was itself lost, or 2^39 behind. But the client may hold results from any later position.

**Fix.** Any gap after `known_at` voids it. See [one way to know](leaps-by-the-clock.md).

**Test.** `ForcedLogTest.aStreamThatResumesFromBeforeALeapGetsItsResultAgainThoughNoCopyHasLeaptYet`.

**Cost.** All results are sent again after each leap.
