# A stream of changes "from now" began late

**Found by** a tester who read the Java client. The JavaScript client did the same.

**How it showed.** `changes(fromNow())` returned at once, but "now" was whenever a gateway answered. If the first one hung, that was 10 s later, and the matches between were never told.

There was a second way. A stream had no position until its first event, so a connection that broke before that began at a new "now".

**Fix.** The gateway tells where a stream begins, in `Nearwatch-After`, and both clients resume from there. Java's call returns only once it has that position, or a first event from a gateway of 0.4.0.
JavaScript's call cannot wait, so its stream has the promise `started`.

| option | verdict |
|---|---|
| Ask for the position of a past moment | Gateways would need a history of the feed's end, and one that has just started has none |
| Call all gateways at once | It narrows the gap, and costs a stream on each |
| Hold the client's own writes until then | Most posts come from other programs |
| **Make "now" a moment within the call** | Kept. It is what a subscribe does too |

**Tests.** `ChangesTest.nowIsFixedBeforeTheCallReturnsAndOutlastsAConnectionWithNoEvent`, and the last one of `changes.test.js`.

**Cost.** Java's call can take as long as the patience, and then throws. It used to try for ever in the background.
