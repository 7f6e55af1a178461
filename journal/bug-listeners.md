# Three faults in how watches call their listeners

**Found by** models reading the clients. Java's `watch.close()` in a listener made that listener's next write throw. JavaScript told a position while an async listener was still saving the result
before it. A watch with a read token and `known.results` left out its first result, against the manual.

**Cause.** `close` interrupted its own thread. Promises were dropped. Known results were loaded for a stream that does not resume from them.

**Fix.** `close` interrupts only from another thread. A returned promise is awaited, but not beyond a close, since the listener may be waiting for `done`. With a read token, known results are ignored.

**Test.** `NearwatchTest.aListenerThatClosesItsWatchIsNotInterrupted`, and the last three tests of `watch.test.js`.

**Cost.** A slow async listener now slows its watch, and its rejection fails it. One that waits for a later call to itself waits for ever.
