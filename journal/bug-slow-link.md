# On a slow link, imports failed and a Java watch never showed its result

**Found by** a model reading the clients, and shown by one testing them, at 512 and 256 kbit/s.

**Causes.** A batch of 768 KiB had 10 s, and its retry was as large. The Java reader timed whole lines, and one result can be a line of 330 KB.

**Fix.** After a try without an answer, batches start again at 32 KiB. They double while answers take under 2.5 s. Halving would have needed more tries than the command's
patience of 15 s allows. The reader times bytes, as JavaScript's does.

**Tests.** `WritesTest.aLinkThatCannotCarryAFullBatchGetsSmallOnes`, its twin in `writes.test.js`, and `StreamLinesTest`.

**Cost.** A slow link loses the first 10 s. After a gateway's loss, five batches are smaller than they could be.
