# A new expiry is no news

**Problem.** Two bugs had one root. A `PUT` that changed only `expires_at` was `edited`, so a nightly export with rolling expiries alerted each new search of its k nearest old listings.
And a renewal that shortened a lifetime was known only to the store, so a matcher could let that post move up after its end.

| Option | Why it lost |
|---|---|
| Make every change of the expiry a renewal, which keeps the position | Matchers hold the body, so results would show the old `expires_at`. And the second bug would need no setting any more |
| A new cause, `renewed` | Notifiers that follow the manual skip only `moved_up`, so all of them would go on alerting. One that skips `renewed` loses the alert if it was away while the listing came and was renewed |
| For the second bug, go by the swept time alone | With lifetimes, every spare that moves up would wait while any shard is down or late. That is a wide price for a rare step |
| **Replace the post, and let the new record name its origin** | Chosen |

The origin is the position of the first version with this content, and whether that replaced another: 8 bytes, only in such posts, from format level 3. The gateway calls the match `moved_up` if the origin is no later than
the subscribe or the reader's position. Otherwise it gives the origin's cause, so a reader that was away loses nothing. Engines and routers are unchanged.

A lifetime that gets shorter goes the same way. So a renewal only ever lengthens, and a matcher's record is a lower bound, as `OverdueMatches` assumes.

**Cost.** After lifetimes are lowered or first set, the next load replaces each post once, where it renewed it. A lifetime that release 0.5.0 shortened keeps its record until the post leaves.

**A wrong guess.** A record of clients showed 19 of 3,117 returns of a match that `/v1/changes` did not send again, and the engine's `Returns` was suspected. In all 19 the match had been pushed out, for one position, by a post
that came already expired. Such a post enters no result, so the match never left. With that rule in the brute force, 3,093 of 3,093 held.

**Tests.** `NewExpiryTest`, and `ExpiredPostsTest.norDoesOneWhoseRenewalShortenedIt`, which was a known bug.
