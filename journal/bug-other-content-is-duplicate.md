# Other content under a used id could pass for a retry

**Found by** a model testing suspected losses. Two posts with one id and different prices, found by hashing 120,000 prices, gave 200
`duplicate` in place of 409.

**Cause.** Content was compared by 32 bits of a hash. That hash also covered the folded words, so any change in splitting turned
honest retries into 409.

**Fix.** A write carries a digest of 63 bits over the fields as the client sent them. It also carries the old hash, which the log uses
only against a row that an earlier release stored, and does not keep. So a row grows by 4 bytes, not 8. A row's width on disk follows the
version of its entry, so replaying old entries gives the old bytes on every node.

Taking the bits from the key or the attempt would have kept the row's size, but made false conflicts or false "stored" answers likelier.

**Tests.** `WritingTest.contentsThatShareThirtyTwoBitsOfTheirHashAreStillAConflict` searches for such a pair.
`RulesTest.retriesAreKnownByTheirDigestOrAsAnEarlierReleaseKnewThem` mixes old and new rows across a restart.

**Left.** Writes that an earlier release stored are compared by 32 bits until they leave the retry window.

**Cost.** `feed-entry` 3, `feed-checkpoint` 3 and `feed-write` 4. 8 more bytes a write in the Raft log, and 544 MB in place of 480 MB
for a full default window. The gateway hashes each write twice; that was not measured.
