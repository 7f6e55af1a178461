# One expired post that nobody could read stopped its group's changes

**Found by** a tester of [the fix for expired spares](bug-expired-posts-after-outage.md), which caused it.

**How it showed.** A post was damaged on every store node, and so was never swept. It moved up in one result after its `expires_at`. Another subscription of that group then got no change in 45 s.

**Cause.** A matcher refused the whole page. It could not leave the result out, since the next round finds what is owed from the engine's trail, which knows only of short results.
A page was refused in the same way for one body that the store did not give.

| Option | Why it lost |
|---|---|
| Send a post that cannot be swept | It alerts a user to an expired post |
| The next round asks for everything since the wait began | It repeats a whole group's changes for as long as the damage lasts. Kept only for over 1,024 results, and for a matcher of 0.4.0 |
| The matcher remembers what it left out | Any copy may get the next question |
| **The page names the results that it left out, and the next question names them again** | Chosen, and the only one built |

**Fix.** `Withheld` travels in a page's `Waits`, so splits, merges, `progress` and resuming treat it like a short result. Two things differ. A wait for a fill ends with a record, but this one can end while the feed rests, so the stream asks again at the same aim.
And a refusal made the gateway try the other copy, so it now prefers that after a page that withholds.

**Test.** `ExpiredPostsTest.aPostThatIsNeverSweptHoldsBackOnlyItsOwnResults`, for one result and for 5,000.

**Cost.** Version 4 of `nearwatch-changes`, whose messages are the same unless something is withheld. Up to 5 KiB in each question meanwhile. Not timed.
