# After one matcher's loss, the survivor refused every read and new stream

**Found by** a model testing the gateway and its streams.

**How it showed.** Two matchers of 256 MiB served 160,000 watches. One was killed. The other took them all, and then answered reads with 503 for good.

**Cause.** One count held reads and watches. Watches that failed over could take it to twice the limit, while reads and new watches were held to the limit itself.

**Fix.** `Places` counts reads apart. A gateway marks a watch with `STANDS_IN` while its group lacks a sound copy. Such a watch may use the reserve even if it is new, since a lost host
often takes a gateway too, whose clients then return as new streams. Watches that a loss has moved do not count against new ones of whole groups.

**Rejected.** Leaving out of the count every watch that resumes: splits and changes of copy resume too, so the reserve would be spent with no fault.

**Left.** Once the copies are repaired, the limit for new watches is again that of the matchers that remain.

**Elsewhere.** Fetches of cold bodies were bounded for each channel only, at 10 MiB, with up to nine channels for each gateway. They now share one bound, and each channel may always have one, so none starves.

**Tests.** `RoomTest` in `common/delivery`. `OverloadTest` had tried the limit while one of its two matchers was still out of reach, which now opens the reserve. It waits for both first.

**Cost.** One more flag on the link. A matcher may hold a quarter of its limit more requests, which its room counts. Not timed.
