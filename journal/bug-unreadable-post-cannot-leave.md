# A post that no store node could read could not be withdrawn, and did not expire

**Found by** the author of [scars](bug-unreadable-record-stops-shard.md), who left it open.

**How it showed.** Edits and withdrawals of its id got 503 for good. Matchers that had its body went on showing it past its expiry, and results that needed it from the store waited for ever.

**Cause.** A remove repeats its post's place and words, by which it is routed, and those were in the bad block.

**Fix.** The tables of ids and expiries still name such a post's position. For a position in a scar, the store gives edits and sweeps a `StandIn`: a post whose only word nobody can type. Gateways and the log make its remove as of any other.
A router sends a tick with such a remove whole to every matcher, as it does one that is too large. An engine looks through all its subscriptions, and every shard drops the position. The scar goes with its last live record.

| option | verdict |
|---|---|
| Ask the matchers for the words | They keep only those that they show, and a post in no result has none |
| Work the words out of the postings | Those have hashes, and a router needs the bytes |
| A stand-in for any damaged record | A copy with a passing fault would cost every matcher a scan, and make an equal `PUT` alert again. Such a copy refuses, and another answers |
| **A stand-in for a scar only** | Chosen. A read still gets 503, since only an edit's lookup asks for stand-ins |

**Tests.** `LastingDamageTest.theyLeaveWhenTheirIdsAreUsedAgain` was the known bug. `UnreadablePostsTest` and `EngineSeedsTest.theyAreWithBlindRemoves`.

**Cost.** Format level 2. Each tick with such removes costs every copy one pass over its subscriptions, which was not timed. A sweep does not know the id, so `/v1/feed` shows an empty one.

**A post whose renewal was unreadable** did not expire, since we thought that only the renewal names it. But the renewal's key in the table of ids is the post's position, mixed by a function that can be undone, less one bit. Of the two candidates, the sweep takes the live post.
That needs no new format and no scar, since the post itself is sound (`soDoesOneWhoseRenewalNoNodeCanRead`).

**Still open.** A group still cannot be rebuilt without one of its subscribes. These were weighed, and none was built:

| option | obstacle |
|---|---|
| Pass over it | A copy that is rebuilt after the record has come back would differ, and the two share one summary |
| End it by a blind unsubscribe | A scar may only mean that the node with the sound copy is down, so a confirmed subscription would be lost for a passing fault |
| A record that suspends it in all copies | Sound. It needs a state that is neither live nor ended, in snapshots, reads, streams and `/v1/changes`, and a way back |

## Two ids with one hash

A tester of this fix withdrew a sound post whose id had the same FNV-1a hash as an unreadable one's, and both were removed. A readable post was never taken. The id is in the bad block, so the hash was all that was left of it.

From level 3 a segment has 128 bits of the SHA-256 of each post's id, which are read only when the record cannot be. Older segments are rewritten once the level has risen. A post that was spoilt before that has no digest, and edits of any id with its hash are refused.

| option | verdict |
|---|---|
| Key the table's hash with the cluster's secret | No more bytes. But old and new tables could not be merged, and a restore and a backup would need the secret |
| Always refuse | Brings back the bug above for every such post |
| 64 bits of SHA-256 | Whoever chooses both ids finds a pair in about 2^32 tries |
| **128 bits, beside the table** | Chosen. 16 bytes for each post, and one SHA-256 each time that it is written, which was not timed |

A copy also marks an older post as replaced when the feed brings its id again, and cannot refuse that. With no digest it now leaves a damaged post alone, since from level 2 the feed has the remove. At level 1 it has none, so there the hash still decides:
the same id is far likelier than its twin. (`ScarredSegmentTest`)

The simulation's check of the feed first let any blind remove pass. It now takes one only after a store's files were spoilt, and only with that post's own id or none.
