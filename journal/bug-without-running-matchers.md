# A forced recovery that lost one post lost every group

**Found by** a model testing the operator's tools.

**How it showed.** The surviving log node lacked one post, which the running matchers had applied. All groups were called lost, though no checkpoint had that post.

**Cause.** A copy that a router refused was given up, and never went back to its checkpoint.

**Fix.** It holds the feed while `Revival` asks the log itself, and then goes back. The log is asked at a step that the copy took at or after its checkpoint, so that a checkpoint of a history which the log forgot without a leap is not revived. One router's word decides nothing now.

**Test.** `LeapTest.runningCopiesThatSawALostWriteGoBackToTheirCheckpoints`.

**What went wrong on the way.** The first design went back at once. That would loop on a checkpoint that becomes exact only in the lost history, and could load one of another history.

**Cost.** A copy that really is too old asks the log once a second until it is replaced.
