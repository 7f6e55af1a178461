# About 230 connections with no token killed a gateway

**Found by** a model testing the gateway.

**How it showed.** Each connection sent 7,500 short header lines and held back the last. A gateway of 256 MiB ran out of heap.

**Cause.** Netty limits a head's bytes, but each line becomes about 120 bytes of objects, and no budget counted heads. Reading Netty's source showed three more such holdings: trailers,
a buffer for one line that never shrinks, and pipelined requests, which were parsed a whole read ahead.

**Fix.** `RequestDecoder` decodes one request at a time, so the queue of parsed requests is gone. It counts lines, the line buffer and bytes not yet decoded. The first 8 KiB are part of what
a connection is allowed anyway, and the rest comes from one budget. Past it the connection gets 429 and is closed. So a flood of long heads cannot refuse ordinary requests. A stream drops its request's headers.

**Rejected.** A limit of 100 lines passes the first case, but 32 KiB on each admitted connection is still the whole heap. `HttpServerCodec` is final and hides its decoder, so nothing outside it can tell what it holds.
Without it, `Exchange` has to leave out the body for HEAD.

**Tests.** In `OverloadTest`: `headsOfManyLinesShareOneBudgetAndOrdinaryOnesNeedNone`, `trailersAreCountedLikeHeads`, and `pipelinedRequestsAreAllAnsweredAndHeadGetsNoBody`.

**Cost.** One more pass over each head's bytes. Not timed apart.
