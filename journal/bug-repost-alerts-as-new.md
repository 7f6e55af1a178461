# A `POST` that replaces a post had the cause `new`

**Found by** a tester of edits.

**How it showed.** The feed removes the old post as `replaced`, but `/v1/changes` gives the new one as `new`, so the manual's notifier calls an edit a new listing.

**Cause.** The gateway marked a put as replacing, and a repost not.

**Fix.** One method now makes both. It had been put off for fear that a retry, which finds other posts live, would no longer be equal. But a retry is known by the fingerprint of what was sent, which the mark does not touch.
A post that goes without a lookup, [while its shard is silent](bug-post-shows-both-versions.md), still has no mark.

**Test.** `ExpiredPostsTest.aPostThatReusesALiveIdCountsAsAnEdit`, which was a known bug. The simulation took any position before a marked post to lie inside an edit. It now asks for the old version's remove there, since a repost's comes after it.

**Cost.** One more copy of such a post in the gateway, and two bytes if it had no facts. Not timed.
