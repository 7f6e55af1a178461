# One error page from the token server ended a watch

**Found by** a model testing the clients. With the manual's `readToken`, a 502 at a renewal made `done` reject with 401.

**Cause.** The example did not look at `ok`, and the client sent the page as a token.

**Fix.** The example throws. The client takes anything but one word for a failure of the function, which mends programs that copied the old example, unless their error page is one word.

**Test.** `watch.test.js`, "an error page in place of a read token".

**Cost.** None.

## A failing token server moved the whole client

**Found by** a model reading the JavaScript client. Every failure of a watch was blamed on its gateway, so a `readToken` that failed sent all of the client's calls to the next one, which might be down.
Such a failure now blames none. Test: `turns.test.js`, "a token server that fails…", which failed first.
