# Store nodes are sent only their shards' records

## The problem

At full size the log nodes sent 18 times the feed's size, all from their loops, which also apply the entries. Twelve of those went to store nodes, each of which holds one shard of four. One follower sent 226 of 273 MB/s.
The floor for the store is three times the records that change a shard.

## Options

| Option | Verdict |
|---|---|
| Send from other threads | The loop would be spared TLS and sockets. But the machines would do all the same work, the log's are small, and links belong to one loop. Not built |
| Store nodes relay the feed to each other | One more hop before each lookup and fill, and one slow node holds up others. Not built |
| The log keeps a feed for each shard | New files, and positions and checksums are of the one feed. Not built |
| **The sender empties the records that a reader does not need** | Chosen. A tick keeps its count, positions and checksums, as an outline does, so nothing else in a store node changes |

No reader computes a checksum from the records. It only sees that each tick continues the last, so slices lose nothing there. The copies' digests still show any record that one of them has missed.

## What it gains

In the simulation, eight store nodes with four shards were sent 8.00 times the feed, and are now sent 3.08 times (`SlicesTest`). For the twelve of the full size, that makes about 9 times the feed in all, in place of 18.

## What it costs the sender

`TickSlicer` finds each record's shard once for a tick, and then copies for each reader. On a busy host, with ticks of 1,600 records of 111 bytes on average, three rounds:

| Readers of one shard in four | ns a position | Bytes a position | Bytes before |
|---|--:|--:|--:|
| 1 | 85 to 95 | 28 | 111 |
| 4, as at full size | 140 to 155 | 111 | 444 |
| 12 | 210 to 222 | 332 | 1,332 |

About 70 ns are for finding the shard, which copies the id and hashes it. With four readers it pays if a byte costs the loop over 0.45 ns to encrypt and send. With one reader it needs 1.1 ns.
A node that holds every shard names no slice, so a cluster with up to three store nodes pays nothing and gains nothing.

A store node also checks and hashes only the records that it is sent.

## What needed care

- **A node's shards change.** Ticks that wait in a reader would lack the new shard's records. So the reader drops them with its link, and opens another to the same source. To change within a link would save a handshake, for a state in which a copy has joined a reader and may not use it yet.
- **A copy that catches up** has a reader of its own, and so now reads only its own shard.
- **The log never read a post's id before**, and does not check it. One that cannot be read goes to everybody, so that it cannot end a log node.
- **Alerts** need every post, whatever shards a node has. Their passes read whole ticks, and only while somebody reads alerts.
- **An older log node** sends whole ticks, which have all that a slice has. So this needs no format level.

## What is left

A remove is sent with its words and codes, which the store does not read.
