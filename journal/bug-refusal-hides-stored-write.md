# The clients reported a stored write as finally refused

**Found by** a model testing the clients. A try ended in doubt, the token was removed, and the retry got 401. The error was not passing, though the subscription was in the feed.

**Cause.** Only the last failure was kept.

**Fix.** Each write remembers whether any try may have stored it. A later refusal keeps its status, but is passing and says so. A line that is refused for its own
content (400, 409) stays final, since the earlier try had the same content. A refused connection raises no doubt, where the platform tells of it; a browser does not.

**Test.** `WritesTest.aRefusalIsFinalOnlyIfNoTryCanHaveStoredTheWrite`, and its twin in `writes.test.js`.

**Cost.** A 401 or 403 can now be passing.
