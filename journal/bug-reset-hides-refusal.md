# A client saw a reset in place of 414, 431 or 400

**Found by** reading the code, when [the HTTP server](gateway-http.md) was reviewed.

**How it showed.** A client that was still sending a long URL, long headers or a badly framed body got a broken connection, and never the answer that named the cause.

**Cause.** The gateway answered and closed. A socket that is closed with unread bytes sends a reset. Other refused bodies were already read and dropped, but that takes knowing where the request ends.

**Fix.** It shuts only its sending half, and drops raw bytes until the client closes, or for 15 s. A head that overdraws the gateway's memory is still cut at once.

**Test.** `ProtocolTest.aClientThatIsStillSendingGetsItsRefusal`.

**Cost.** Such a connection can keep its place for 15 s, where an idle one may for 120.
