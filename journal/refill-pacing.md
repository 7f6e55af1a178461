# Who asks for fills, and how fast

## The problem

An engine says which subscriptions want a widen or a fill. Somebody has to write those, through any fault, without swamping the store. Three things pull against each other:

- A short result must be filled well within 2 s, though its source copy may be dead, frozen or cut off from the store.
- Both copies see the same wants. A second widen is not free: if it lands after the first one's fill, it opens again and needs a fill of its own.
- One removal can make a whole crowd want a fill, and a mass expiry can make millions.

## How it was measured

The production classes in the simulation (`Bazaar`), with each variant made by changing a line or two. There are 6,000 subscriptions with k = 1 and one spare, two copies and two shards, and the store's
answers take 50 ms. Times are simulated, so they count round trips and windows, and no processor time. Each figure is one deterministic run. The constants have not been tuned on real machines.

## Who asks

All 6,000 have different pins, and all become short in one tick.

| variant | widens | fills | until none is short |
|---|--:|--:|--:|
| Both copies at once | 12,000 | 11,138 | 2,381 ms |
| The source at once; the other after 300 ms, oldest first | 6,000 | 7,936 | 1,688 ms |
| **The same, but the other takes the newest first** | 6,000 | 6,656 | 1,406 ms |

The other copy cannot tell a busy source from a stuck one. Oldest first, it asks for just what the source has in flight. Newest first, the two work towards each other, and the duplicates are where they meet.
With only the source asking, a source that is cut off from the store never fills; `trapTheOtherCopyAsksForASourceThatCannot` shows that.

**A wrong guess:** that a group has one source. Each router chooses for itself, and they agree only after a while. "Some router has chosen me" was true of both copies soon after a start, and every record was
written twice. Now only the first router that is up counts.

## No timer for a retry

The first sketch gave each want a deadline. It needs none. Every step ends by itself: the writer gives up after 4 s and the store's client after 2 s. Once the log has stored a record, the copy need only reach
its position and look at the engine again. A deadline would make a copy that lags ask again and again for what is already in the feed. A queue holds only positions, and the want is read when its turn comes,
so what the other copy has met meanwhile costs one look-up.

## Sharing questions

All 6,000 have one pin and one word, and differ only in when they subscribed.

| variant | questions | fills | until none is short |
|---|--:|--:|--:|
| One question each | 6,501 | 6,501 | 1,080 ms |
| **Shared** | 6 | 6,000 | 329 ms |

Sharing only *identical* questions would have shared nothing, since each subscription takes only posts after its own position. So a question asks from the oldest one's position, to the widest reach, for four times
the places. One for whom that leaves too few goes back to the front of the queue. The oldest is always served, so this ends. Its worst case is a feed whose posts get further away as the crowd arrives, which
serves one age a round trip. Neighbours with different pins share nothing yet.

## Two lanes

All 6,000 lose their spare, and 300 ms later a newcomer with `existing` is read.

| variant | the newcomer waits | the backlog takes |
|---|--:|--:|
| One window for all | 294 ms | 1,402 ms |
| **A lane for the short and the watched, and a paced one for the rest** | 66 ms | 5,867 ms |

A fixed rate was rejected: the right one depends on the number of matchers, shards and store cores, none of which a matcher can judge. The paced lane has one call open, and then rests for as long as that took.
So it slows down when the store does, and one matcher's routine work keeps a store's loop at most half busy. Many matchers can still fill it together, and urgent questions then queue behind at most one call of each.

## Borrowed bodies stay in the store

**Superseded** by [bodies-from-fills](bodies-from-fills.md).

A fill names posts that the matcher never got. Two ways were weighed, on paper:

| | copy each to the matcher's disk | **read it when needed, and cache it in memory** |
|---|---|---|
| A read | local | one more hop, unless it is among the last 2 MB |
| Results that nobody reads | cost a fetch and disk | cost nothing |
| Checkpoints, compaction, fetches | Compaction assumes that a copy names only its checkpoint's bodies and later records. A checkpoint would wait for the store | unchanged |
| All copies of a shard are down | results go on | results with a post that was filled from it wait |

The last row is the price. Such an outage already stops all fills, and the edits of that shard's ids.

## What a lost group does

**Superseded** by [rebuilding-from-the-store](rebuilding-from-the-store.md).

A group whose feed is whole is rebuilt exactly. Its engine must take every widen and fill, whichever group they name, since that is an ancestor; taking only its own gave right results but other reaches than a
copy that returns. Otherwise the group is lost as without a store, and giving it up keeps only the subscriptions that are still in the feed. Remnants are refused: a checkpoint that has seen a lost *removal*
names no lost post, and is wrong all the same. The half of a merge would be sound, but goes with them, since rebuilding from the store is to replace all of that.

For that rebuild: shards list their subscribes at different positions, all past the plan record. So the new copy lacks those that ended in between, and can use `exactAt` to show nothing until the latest of them.
