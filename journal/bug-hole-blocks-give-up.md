# A group that waited at a hole in the feed could not be given up

**Found by** a model testing the operator's tools on real processes.

**How it showed.** One tick was [damaged on every log disk](bug-frame-damaged-on-all.md), and the holders replayed from before it. `give-up` said for ever that a matcher "may yet catch up", and the log trimmed nothing.

**Cause.** A status named the groups that were coming, but not where they stood. And once such a group had been given up, its copy would have waited at the hole for good, and held the feed.

**Fix.** A status gives each one's position, and state from before a hole is no ground for hope. A retired copy that has been replaying for 30 s goes like a broken one, once all later groups are safe.

**Wrong guess.** I meant to mend only rebuilds that stall. But a group that was born before the hole is rebuilt at once, and then waits as a copy.

**Test.** `MissingHoldersTest.aGroupThatWaitsAtAHoleInTheFeedCanBeGivenUp`, which fails without either half.

**Left.** If the hole is the very tick after a matcher's mark, its check of the history gets no answer, and it stays not ready until it is started on an empty folder. A copy that waits at a hole is not fetched from a live peer.

**Cost.** The links `presence` 6, `roster` 7 and `names` 4.
