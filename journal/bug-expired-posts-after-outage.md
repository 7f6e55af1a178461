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
The matcher kept that answer for 30 s. In one seed of `RevisionsTest`, two hosts' clocks went back 9 s just after it, so the store stopped sweeping while matchers held results for the sweep. It now asks again after 1, 4 and 16 s, and then every 30.
A wrong wait so lasts at most about three times as long as the suspicion before it. To ask all the time would have 300 matchers fetch a large roster twice a second after every outage.

**Tests.** In `ExpiredPostsTest`: `noStreamGainsASpareThatExpiredInAnOutageOfTheStore`, `soItDoesFromAStoreNodeThatHasJustStarted` and `aMatchersFastClockDelaysNoLiveSpareForLong`. Each fails without its part of the fix. The case on real processes now gains none.

**Cost.** While such a post is unswept, its watches wait, and so do all changes of its group. That lasts as long as the backlog, or as its shard is down. A tester of the fix pointed out that a post which no store node can read is never swept,
and that a matcher which restarts takes all its matches to have entered then, so that it holds more than it must. Each body that is sent has its expiry read, which was not timed.

Both are mended: see [the one](bug-overdue-match-stops-group.md) and [the other](bug-restart-makes-match-overdue.md).

## Lifetimes

That fix left out posts whose expiry comes from `post_lifetime_seconds`. They may have been renewed, which only the store knows. Only the last option was built.

| Option | Why it lost |
|---|---|
| Ask the store about each such match | With the store down, a new watch of almost any result would wait, in a cluster that renews nightly. And a removed post's renewal is gone, so a slow reader's rounds would never be cleared |
| A remove says that sweeps are late, and its results drop their spares | The one mechanism that would replace all of this, since fills already wait for the sweep. But it changes a record and the reaches that all copies must agree on, floods a store that is catching up, and lets an unreadable post in |
| Hold every post with a lifetime while sweeps are late | One dealer's mass expiry would stall everybody's moves |
| **Matchers keep asking the store by which time no live post expires** | Chosen. The answers from before an outage clear all that moved up before it |

A post with a lifetime counts as expiring at the later of its record's time and the last answer from at or before the result's position. The answer needs no clock of the store's: it is the earliest expiry in the index.

**Tests.** `norOneWhoseLifetimeEndedThere`, which was a known bug, `oneWhoseRenewedLifetimeHasEndedDoesNot`, and `aRenewedPostMovesUpAtOnceAndAnOutageOfTheStoreDoesNotHoldItBack` for the other side.

**Cost.** The call `SWEPT`, at format level 2: four asks a second from each matcher to each shard, only in a cluster with lifetimes. Not timed. While any shard is down or over 2 s late, a post that moves up after its first lifetime waits, renewed or not.

**Still open**, each with a test that is expected to fail:

- A renewal that shortens a lifetime, or gives the first, leaves a record that says too much (`norDoesOneWhoseRenewalShortenedIt`). Only the third option covers that.
- A matcher that restarts forgets the answers, so while a shard is down it holds renewed posts that had moved up (`aRestartHoldsBackNoRenewedPost`). This fix caused that delay. To send them would send the expired ones too. The answers would have to be saved with each copy.
