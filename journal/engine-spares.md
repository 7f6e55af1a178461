# Spares, reaches and filters in the engine

**Problem.** The engine rested on results only getting nearer. For posts to leave, a subscription needs spares, a reach that outlives the entry which set it, a sure part, and dates for its matches.
Filters were wanted too. A subscription with none of this must cost what it did: 276 bytes, and a hot path that reads one 48-byte head to turn a post away.

All times are the thread's processor time on an AMD EPYC virtual machine with a load of 80 to 270 on 32 cores. Two runs of one program differed by up to 40%, so each small difference was measured in one
JVM, with a class loader for each side, taking turns every few thousand posts. Those figures are the median of 240 such pairs.

## Where the reach lies

| option | a plain subscription pays | |
|---|---|---|
| A field in the head | 16 bytes, or 6%, and a second comparison for each candidate | computed |
| A field behind a flag | a branch in the judge, and in each of the four places that size a circle. With spares, a second cache miss to turn a post away | not built |
| **In the vacant entries** | nothing | kept |

A vacant entry was already a bound of infinity. Now it is the reach, as the least entry that lies outside. Insertion, balls, boxes and `Pull` did not change. Two rules came free: a full list's reach is its last entry,
also after a late widen, and `within_m` takes no byte and no test. The price is that one position, 2^53 - 1, stands for "any".

## The rest of a subscription with spares

For k = 10, with 10 spares, computed:

| option | bytes beside the list | |
|---|--:|---|
| `entered` and the shard in 8 bytes for each slot | 202 | the simplest, since nothing shifts |
| **`entered` for each of the k places, and a byte of shard for each slot** | 142 | kept |
| The same, with the open widen in a side table | 118 | but a rebuilt group has all its widens open, at about 80 bytes each |
| One bit for "moved up", dated by `lostAt` | about 65 | allowed, as a date may be late. But each removal would announce old matches again |

Measured: 571 bytes against 275. The plan had guessed 150 more, which is the list alone.

That part lies past the list, and every insertion touches it. Warming it as a stage of its own gains 3% with ticks of 150 posts and 12% with ticks of 10, at 200,000 subscriptions.

**Dates need no pass at the end of a tick.** A tick's posts come last and only push others down, so whatever moves up has done so before. A match that moves up and is pushed out again in one tick leaves no trace in the trail.

**Bodies.** A spare that comes as a post has its body kept, like a match. To fetch it only when it moves up would halve the bodies, but each removal would then wait for the store, and results would stop while a shard is down. Only posts from fills are borrowed.

## One tick at a time

Steps of 32 ticks, 200,000 subscriptions with spares, no removals, against the same step as one batch:

| posts in a tick | time |
|--:|--:|
| 10 | +5.5% |
| 150 | +12% |

So a copy catches up at about nine tenths of the pace. A crowd of newcomers, which gains most from a long step, was not measured. An engine with no spares still takes a step as one batch.

A whole tick comes in slices, which were in the feed's order. With removes, widens or fills it now takes three passes. A post that two slices share is searched directly for the words of `all` and `none`, since neither slice has all its terms.

## Removes in a crowd

A remove visits each subscription whose ball holds it. Newcomers reach everywhere and hold no old post, so 500 expiries would cost 2,000 of them a million visits. `Pull` now serves removes too: each subscription looks its own entries up in a set, which makes 2,000.

## The terms of `all` and `none`

**Wrong guess:** to file them in the one index, like keywords. Summaries, snapshots and phrases then needed no change, and every test passed. But a word that people exclude is a common one, and each post with it visited
everyone nearby who had excluded it. `bench engine --trials filters` had not ended after ten minutes; in that run every subscription also had an `all`, so the two causes were not told apart. They now lie in a second index that posts only count against,
and which follows each ball that shrinks. With a `none` on every subscription that gave 104,000 posts/s, and 118,000 by following only when a ball's area halves (one run each), against about 300,000 with no filter.

A subscription that excludes its own keyword never fills, and stays a candidate for every post with it. In a first run some did, by chance: 105 candidates a post in place of 13.

Still open: routers send a post for a word of `none` alone, though it has no keyword of the group.

## What it costs

| a plain subscription, against 0.3.0 | |
|---|---|
| bytes | the same: 276 at a million, 321 at 100,000. A snapshot has one byte more |
| time, with the launcher's options | +0.4% and +1.2% at a million; +0.5% and +1.4% at 100,000 |
| time, with the JVM's default inlining and the parallel collector | +4% to +8% |

Those times are from before the second index. With it, and the launcher's options, they were +0.3% and +1.0% at a million, and +0.1% and +0.2% at 100,000.

Moving the special cases out of `Judge.offer` into methods of their own gained nothing (+0.8% to +2%), and was dropped. The table of spares and filters is in `docs/internals/engine.md`.
Its worst row is the expected one: 10,000 subscriptions among a million, with a filter that one post in 1,000 passes, triple the engine's time.

## How it was checked

`Market` writes feeds with tiny lists, ties, poles, and widens and fills that are late, repeated or pointless. Copies with different steps, moves, routers and summaries from the future must have the brute force's
results and the reaches of a copy that gets everything. Each test named `trap...` was seen to fail with its guard taken out, in 22 such changes. The late widen of a full list has no guard to take out, so that fault was planted.
