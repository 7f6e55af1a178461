# Fencing a writer that was replaced

## The problem

The log dropped repeats, but could not tell that a writer had been replaced. Testers showed four ways in which an old
write then undid a newer one: [a frozen or rebalanced Kafka worker](bug-kafka-replaced-worker.md), [a stalled nightly
load](bug-stalled-load-undoes-later.md), and [a write that a client had given up](bug-given-up-write-lands-late.md). In
each, the old write had a key that the log had never seen.

The last case shapes the design. Any client may give a write up, so every first try must be one that can be fenced.
Most clients never do, and there may be millions of them.

## The rule

A write may name a source and a position. The log refuses it if the source was claimed after that position.

These options were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| A version for each id | It changes records, segments, lookups and backups. A withdrawal's version must stay for ever, against erasure |
| The highest offset of each partition | It drops the records of a topic that is made anew, ignores a rewind, and is of no use to loads or clients |
| "Unchanged since P" for each id | Withdrawals and equal puts leave no row by id. Long loads outlast the retry window. The first writer wins, even the stale one |
| Claim first, and write with exactly that epoch | Each client pays a round trip, a position and a row before its first write. Short-lived ones would push the long-lived out of any bounded table |
| **Any position at or past the last claim** | Chosen. A client uses the position that it keeps anyway, and claims only after it has given something up |

Comparing positions also makes forgetting safe. The table keeps the 32,768 sources that were claimed last, and any other
counts as claimed where the newest forgotten one was. A leap may have lost claims, so it counts as a claim of every
source. Both only ever refuse more. A position past the feed's end is refused, since it would pass the next claim too.

A claim is stored as a note, so routers, matchers and stores did not change. Reading an epoch is a claim whose own
condition cannot hold: it goes through an entry, which makes it linearizable, and takes no position.

## The upgrade

A fence is a header, which 0.4.0 ignores, so clients always send it. It is dropped on a link of the old version, and by
a leader below level 2. That left two gaps at a `finalize`, both found by reasoning:

- A gateway that has yet to hear of the raise could drop a fence after another has taken a claim. So gateways do not go
  by the level: they send fences on every link that has them. Only a detour speaks the level's version, and a leader at
  level 2 closes an old one.
- A new leader may take writes before it has applied the raise and a claim. So at level 2 each request in an entry
  begins with its fences, even if there are none, and the state machine passes over one that lacks them. Its writer
  sends it again.

## Wrong guesses

- *The sink needs a note with each claim*, to seek back to where a stale claimer began. It [proves its
  ownership to Kafka](kafka-fencing.md) instead, so the note was dropped before it was built.
- *The table is just more state.* The audit encodes the whole state every eighth entry, which would have been 0.7 MB six
  times a second. The table keeps a running digest, as the retry keys do.
- *The checkpoint needs a new version.* It begins with the version of the rules, which already keeps 0.4.0 out.

## Cost

About 25 bytes of an entry for each run of writes under one fence, and one lookup. A full table is about 0.7 MB of each
checkpoint. These are counted from the layout.

`nearwatch post`, which fences every request, loaded 2 million posts of `generate --seed 4417` into a default `up`, on 32
virtual cores of an AMD EPYC. The commits before and after took turns. Each post got a position of its own, and no
results were checked. The host was busy during the first three runs, so only the last pair says much.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 73.8 s | 52.2 s | 46.2 s |
| After | 64.4 s | 46.1 s | 47.3 s |

## Tests

`FencesTest` and `SourcesApiTest`. The cases for checkpoints, leaps, forgetting and the two gaps each failed with their
line of the fix taken out. `UpgradeIT` makes a claim in a cluster that came from 0.4.0.
