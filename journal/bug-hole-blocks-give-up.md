# A group that waited at a hole in the feed could not be given up

**Found by** a model testing the operator's tools on real processes.

**How it showed.** One tick was [damaged on every log disk](bug-frame-damaged-on-all.md), and the holders replayed from before it. `give-up` said for ever that a matcher "may yet catch up", and the log trimmed nothing.

**Cause.** A status named the groups that were coming, but not where they stood. And once such a group had been given up, its copy would have waited at the hole for good, and held the feed.

**Fix.** A status gives each one's position, and state from before a hole is no ground for hope. A retired copy that has been replaying for 30 s goes like a broken one, once all later groups are safe.

**Wrong guess.** I meant to mend only rebuilds that stall. But a group that was born before the hole is rebuilt at once, and then waits as a copy.

**Test.** `MissingHoldersTest.aGroupThatWaitsAtAHoleInTheFeedCanBeGivenUp`, which fails without either half.

**Left.** If the hole is the very tick after a matcher's mark, its check of the history gets no answer, and it stays not ready until it is started on an empty folder. A copy that waits at a hole is not fetched from a live peer.

**Cost.** The links `presence` 6, `roster` 7 and `names` 4.

## The rest of it

**A mark at a hole.** A log node answered at a hole as it does for any trouble, so the check of the history waited for good. It now says `HOLE`, and a reader hears of it once every source has. A check of a checksum is
then skipped, as for a trimmed position. Asking for the tick before the mark was the first idea, but one bad sector takes dozens of small ticks. Test: `HoleTest.aMatcherWhoseMarkIsAtAHole…`.

**Copies at a hole**, found by a model testing the operator's tools. One was never fetched from a holder that was past the hole, and held the feed. One that had been live kept its group from being given up.
A matcher now asks the log about a copy that has taken no step for 10 s (`Stalls`). At a hole it is out of service, so it is fetched, or its group is lost. It goes back to its checkpoint if the hole is mended.
Fetching every copy that replays for long lost, since it would change each slow restart. Tests: the other three in `HoleTest`, which fail without `Stalls`.

**Wrong guess.** That passed in the simulation and failed on real processes. A router makes one pass over old ticks at a time, and this one waited at the hole for good. So copies never got as far as the hole, and sound
ones that were a little behind stopped too. A pass now ends at a hole. A model testing the fixes met the same stall after a give-up. Both finders' scripts now hold.

**A second one.** A group whose copy had met the hole was rebuilt, met it again, and so was lost only now and then. It is no longer rebuilt while the hole is there.

**Cost.** The links `feed-read` 4 and `feed-outline` 2. A matcher with a stalled copy asks the log one question a second.
