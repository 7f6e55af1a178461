# A wide watch never begins on a slow uplink

**Found by** a model testing the [fix for slow links](bug-slow-link.md). A JavaScript watch of 16,000 ids over 512 kbit/s said "the stream was silent for 8000 ms" at every try, in 2 of 2 runs. At 2 Mbit/s it began at once.

**Cause.** The upload of a request, or of a piece of 1 MB, must fit in the time that a stream may be silent. Unlike a batch, it never shrinks. Java has the same pieces, and was not run.

**Fix.** A request may take twice as long as the slowest one lately, up to the usual wait plus its size at 64 kbit/s. So the wait doubles while tries time out, a small watch
leaves a silent gateway as soon as before, and a reconnect remembers the link. A gateway keeps pieces for 2 minutes in place of 30 s, since the next may take that long.

| not built | why |
|---|---|
| Smaller pieces, as for batches | A body has at most 8, so the widest watch's are still 590 KB |
| A wait by size from the first try | A wide watch would stay two minutes with a paused gateway |
| Timing the upload's progress | `fetch` does not tell it, and socket buffers hide it from Java |

**Tests.** `UploadTest.anUploadMayTakeLongerThanAnAnswer`, its twin in `upload.test.js`, and `WatchPiecesTest`.

Through a slow proxy to a real cluster, 16,000 ids at 512 kbit/s began after 24 s in JavaScript and 29 s in Java. 45,000 at 256 kbit/s took 193 s, since that proxy
also delivers the megabyte of each abandoned try.

A crowd of slow uploads could still [push each other out](bug-slow-uploads-push-each-other-out.md).

**Cost.** A slow link loses the tries that were too short. A wide watch that meets several silent gateways in a row waits 8, 16 and 32 s for them, not 8 s each.

## A restart behind a proxy

**Found by** a model testing the fixes. nginx holds a piece until it has all of it, so a gateway could restart meanwhile with no error for the client. The new process lacked the first piece,
but its list was no shorter, and the client took it for another gateway's. It sent the same piece up to 50 times, which is 13 minutes at 500 kbit/s.

**Fix.** The 202 names the gateway's process. A client that hears one name twice with no gain goes on with that list. That also covers the death of the gateway that was ahead.

A limit on time, or on sends, was not built: the second gateway of a balancer gives the very same answers, so a slow link with many gateways would keep losing its way. In a model of 5 pieces,
the rule adds no send when the balancer goes round, and at most one on average when it picks at random among 2, 3, 5 or 12 gateways.

**Tests.** `UploadTest` and `upload.test.js`, "…heard twice with no gain…", which failed first.

**Cost.** One more field in the answer, and two wasted pieces after a restart.
