# After an outage of the store, streams got posts that had expired

**Found by** a tester of streams, after [recalls](a-store-with-a-past.md) were built.

**How it showed.** The store came back to a backlog of expiries. `/v1/changes` then added posts 19 s after their expiry, and once after a restore.

**Wrong guesses.** The tester blamed a recall that is asked again after the sweep. Recalls now name no overdue post, and the outage still gave 20 expired matches. The next suspect, a recall with no timer, plays no part either.

**Causes.** On real processes, 40 searches whose 8 nearest posts expired in an outage gained 21 of those on each kind of stream. The feed showed why.

1. Each shard sweeps by itself, here in four ticks. The first took a match out, and a spare of another shard moved up. No store is asked for that, so none of its checks applied.
2. A store node that has just started answers before it has heard the other hosts' clocks. Until then it took no post for overdue, so fills named them. That fits the restore, where all results come by fills, but was shown only in the simulation.

| Option for the spares | Why it lost |
|---|---|
| Sweep a backlog in one tick | It has no bound, and one shard may stay down |
| A late remove makes its results drop their spares | Each then needs a fill, from a store that is catching up. And a withdrawal lets spares in too |
| Leave the post out of the result | It is live until its remove, so that is not exact |
| A page of changes leaves that one result out, as if short | The next round finds short results from the engine's trail, which knows nothing of this. Matches would be lost |
| **The matcher treats the post's body as not to be had** | Chosen, and the only one built. Both kinds of stream already wait soundly for a body |

**Fix.** `OverdueMatches` knows when the matcher passed each position, and so when a match entered. If that was over 2 s after its `expires_at`, no stream gets the result. Going by the present time would starve a slow reader of changes,
whose rounds are always old. A matcher follows no roster, so it fetches the hosts' time when it first suspects a post, and a fast clock costs one wait of 1.2 s (`CheckedClock`). A store node goes by its own clock until it knows better.

**Tests.** In `ExpiredPostsTest`: `noStreamGainsASpareThatExpiredInAnOutageOfTheStore`, `soItDoesFromAStoreNodeThatHasJustStarted` and `aMatchersFastClockDelaysNoLiveSpareForLong`. Each fails without its part of the fix. The case on real processes now gains none.

**Cost.** While such a post is unswept, its watches wait, and so do all changes of its group. That lasts as long as the backlog, or as its shard is down. A tester of the fix pointed out that a post which no store node can read is never swept,
and that a matcher which restarts takes all its matches to have entered then, so that it holds more than it must. Each body that is sent has its expiry read, which was not timed.

**Still open.** A post whose expiry comes from `post_lifetime_seconds` may have been renewed, which only the store knows. To hold it could be for ever, and to ask would put a lookup and a wait on most moves in a cluster that renews nightly.
A fix needs the sweeps to say in the feed how far they have come. `norOneWhoseLifetimeEndedThere` is expected to fail.
