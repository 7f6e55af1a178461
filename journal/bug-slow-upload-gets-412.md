# A slow upload got 412 until its patience ended

**Found by** a model testing [the header that dates a try](bug-thawed-gateway-stores-again.md), which caused it.

**How it showed.** With a retry window of 5,000, others writing 1,000 a second, and an uplink of 120 KB/s, most or all of 900 posts failed in both clients. Nothing was lost or doubled.

**Cause.** A batch of 768 KiB took longer to upload than half the window took to pass, so even a new position was old on arrival. Batches shrank after no answer or 408, but not after 412.

**Fix.** They also shrink after a second 412 in a row.

**Tests.** `WritesTest.aBatchWhosePositionGrowsOldDuringItsUploadIsMadeSmaller` and its twin in `writes.test.js`. Both failed first.

**Cost.** None in ordinary use, where a second 412 does not come.
