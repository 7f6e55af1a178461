# A reader of alerts waited for ever at feed that no log node could read

**Found by** a tester of the single server.

**How it showed.** One bit flipped in an old file of ticks. A reader that resumed from before it got 280 of 601 alerts, and then
nothing, not even new ones. Its next resume got 200, and stood too.

**Cause.** Only trimming counted as a gap. The store's pass kept asking for the tick, as a holder must.

| Option | Verdict |
|---|---|
| Count all before the last hole as trimmed | Not built. One bit would cost up to a day of sound alerts |
| Have the store's pass tell of the hole | Not built. It needs a new message, and so a format level |
| **The gateway asks the log** | Chosen |

While the roster says that every log node has a hole ahead of a stream, that stream asks for its next tick when it starts, and when it has
stood for a second with nothing unread. If every node answers with a hole, it ends, or gets 410 with the hole's end. The log's
answer had a number that nobody read, which now gives that end. With a log of 0.6.0 the reader is sent to the end of the last hole.

**Cost.** None while the feed has no hole. With a log node down the reader still waits, since that node may have the tick.

**Test.** `AlertRetentionTest.aReaderIsToldOfAHoleInEveryLogAndGoesOnBehindIt`.
