# A token that was removed from an unreadable file kept its access

**Found by** a tester of limits and access. The manual described it, as a choice.

**How it showed.** An operator removed a leaked token and saved the file as UTF-16. After 90 s the token and its read token still got 200, and its stream was open.

**Cause.** A file that could not be read kept its last tokens for ever. [We had chosen that](bug-stuck-token-files.md) so that a wrong owner would be no outage, and had overlooked that the moment of editing a file is
just when it both breaks and must take effect.

**Fix.** A reading is trusted for 30 s, by the monotonic clock. The rule is about the age of the last good reading and not about failures, so it also covers a read that hangs, and a gateway that wakes from a long freeze.
The files are read on a thread of their own, since on the shared worker a backlog of large watches would now have locked everybody out.

The refusal is 503, not 401. Most of the file's tokens are sound: after 503 their clients go to another gateway or wait, while 401 fails a Kafka task and ends a watch for good. The answer names the file and the cause,
which matters when it is `operate.tokens` and `status` itself is refused.

**What lost.** Reading UTF-16 by its byte-order mark mends this one trigger, but not a wrong owner or a failing disk.

**Tests.** `TokensTest.aFileThatStaysUnreadableSoonLetsNobodyInUntilItIsMended` and `aReadingThatHangsKeepsNobodyIn`.

**Cost.** A file that is broken on every gateway is an outage of its kind of caller after 30 s. A gateway that was frozen for longer than that may close its streams as it wakes.
