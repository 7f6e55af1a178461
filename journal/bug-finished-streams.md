# Stuck streams that had finished were never closed

**Found by** a model testing the gateway and its streams.

**How it showed.** 24 clients watched only ended ids and did not read. Every read on that gateway then got 429.

**Cause.** A stuck stream was cut off only when delivery asked whether it was writable, which it does not ask of one that has finished or was refused.

**Fix.** Each event loop reviews every connection whose socket has not taken all, whatever it is doing (`Outlet.Waiting`). That replaces two rules, one for streams and one for answers.

**Test.** `UnreadTest.streamsThatHaveFinishedButAreStuckAreClosed`.

**Cost.** When memory is short, an unread answer is closed after a second and not after 10 to 15, and so is a stuck stream of changes.
