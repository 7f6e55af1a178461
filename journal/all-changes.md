# All changes: rounds at one position, answered by undoing

Notifying offline users meant watching all 40 million subscriptions, on about 800 cores. A result holds its posts' positions, so
"what is new since `p`?" needs no log of changes. The hard part is `progress`: it promises every match that is in a result **as of
its position**, and a scan of a thousand groups takes time while the feed moves.

## Options

Only the last was built. The others fail on the contract or on memory, which needs no measurement.

| option | why not |
|---|---|
| Scan present results, and send the least position scanned as `progress` | A match that was in a result at that position, and left before its group was scanned, is missed. And `progress` would fall below the changes before it. |
| Give each change the oldest position at which its result holds | That orders the changes, and still misses the same match. |
| Copy the changed results at the round's position | A pause of the loop that grows with the changes, a copy for each reader, and nothing to fail over to. |
| Push every insertion | A queue for each reader, and a scan is still needed for an old `after`. |
| **Keep the latest insertions, each with the post that left, and undo** | Chosen. |

An entry takes 16 bytes, and serves all readers both as the list of what changed and as the undo log. So a round can aim at a position in
the **past**, with no agreement beforehand, and a question is stateless, so the other copy can answer the next. Details that matter:

- An engine takes a step's posts in any order, so the aim must be a step's end. Every copy stops at each 32nd tick, and aims prefer round ticks.
- An unsubscribe is logged with its whole result, since the subscription still stood at the aim.
- The children of a split inherit the history. A merge does not: it is rare, and costs one round's `progress`.
- A plan that is older than the aim may lack a lane, and nothing else would show that. So the log's word on the plan now says where the feed ends.
- Parts and cursors are runs of the hash by which an engine already files subscriptions. A part's full scan reads only its share, and a cursor survives a split or a change of copy.
- A lost `after` gets everything, not just what follows the gap: a post of any age may have been pushed out unseen in the lost history.

The price was that a reader who is slower than the changes never got `progress`; see [bug-changes-slow-reader.md](bug-changes-slow-reader.md).

## Roofline

At 3 million insertions a second over 40 million subscriptions, few merge within a second. An event with one match has about 480 bytes, so the
contract alone costs **1.4 GB/s**. A matcher needs about five cache misses for it and a copy of the record, some 0.5 µs, or 1.5 cores in all.
A gateway needs a key wrap for the id, two unit vectors, an arcsine and the JSON, some 1.5 µs, or 4.5 cores. These are estimates.

## Measured

`bin/nearwatch bench --matchers 4 --gateways 1 --routers 1 --hotspot-seconds 0 --followers 4`, at 20,000 posts a second, one run each. Rows marked
"shared" ran on a 32-core machine with a load average of 20 to 85, so their waits are pessimistic. The others had 12 cores of an AMD EPYC. Insertions are those of one copy.
No run showed a wrong or missed match. **The full size has not been run.**

| subscriptions | version | insertions/s | changes/s | MB/s | a match came after: p50, p99 | |
|--:|---|--:|--:|--:|---|---|
| 500,000 | last | 288,000 | 140,000 | 85 | 0.8 s, 1.5 s | shared; keeps up |
| 2 million | first | 793,000 | 86,000 | 157 | 24 s, 40 s | shared; falls behind |
| 2 million | last | 747,000 | 57,000 | 131 | 11 s, 37 s | shared; behind |
| 2 million | last, 35 s later in the run | 457,000 | 136,000 | 131 | 4.6 s, 34 s | still behind; the gate failed on one refusal, whose call was not recorded |

In the first row a change costs 2.1 µs of a matcher's loop and 247 bytes on the link. In the last, the gateway used 3.1 µs more for each change than in a run without
consumers, and the matchers 1.35 cores more. At those prices the full size would take about 6 cores of matchers and 9 of gateways, which is 2 to 4 times the roofline.
Open streams had a p99 of 49 ms without consumers and 135 ms with the first version, on the shared machine. On the other machine it was 365 ms without and 117 ms with, so
noise hides the effect.

After a minute away, with 2 million subscriptions, the first `progress` came 40 s after the return, while posts flowed (shared). The first version took 33 s, but posts
stopped after 15 s of that. On the 12 cores the run was cut off before it had caught up.

## What went wrong

The young subscriptions of these runs change at up to twice the rate that a matcher has at the full size. A consumer that falls behind by more than the bodies in memory
then needs one read from a file for **each match**, since a page shares few posts: 409,000 reads a second, for 20,000 distinct posts. That was fewer than the insertions, so it stayed behind.

1. A round is now cut short after 2 s of cold pages, and the groups that have caught up go first in the next, so that they stay warm.
2. A cold page is read in one hand-over to a chore thread, not in slices of 16, and no longer shares the watchers' turns at the disk.

They were measured only together. The median wait halved, but the rate of pages stayed near 900 a second in every run, with no thread seen to be full. So the guess that
hand-overs set that rate was wrong, and the cause lay in the matchers' queues: see [changes-pages.md](changes-pages.md).
