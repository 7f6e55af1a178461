# A revoked token's streams stayed open for up to 6 s

**Found by** a model testing the gateway.

**Cause.** Two timers added up: the files are read every second, and each stream looked at its token every 5 s.

**Fix.** A reading that changes the tokens makes every connection check at once, and a stream with a read token has a timer for its expiry. The check is now in `Connection`, for both kinds of stream.
A shorter sweep would have cost a task a second for each of 250,000 connections.

**Test.** `SecurityTest.aStreamIsClosedByTheReadingThatRemovesItsToken` waits for a later reading of the files, not for a time.

**Cost.** One task for each connection when a token file changes.
