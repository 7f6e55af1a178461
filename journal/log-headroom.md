# The log at 240,000 posts a second, and with 1,000 matchers

## Sums

A post is about 120 bytes in a tick, and 137 in a Raft entry. A small machine carries about 100 MB/s.

| at 240,000 a second | |
|---|---|
| Into the leader | 33 MB/s |
| From the leader to two followers | 66 MB/s |
| Each reader | 29 MB/s |
| Written to each disk: Raft log, ticks, retry keys | 67 MB/s |
| Kept on disk: 90 s of ticks, 256 MiB of Raft log, retry keys | 2.6 + 0.3 + 0.35 GB |
| Time until 8 GiB is full, if a dead holder stops the trimming | about 3 minutes more |
| Retry keys | 480 MB at any rate; they then cover 67 s |

A bulk load of 40 million subscriptions is about 2 GB of feed, so it fits even if nothing is trimmed meanwhile.

The leader's link is what would stop it: one reader makes 95 MB/s, and a follower that becomes leader has two. So above
20 MB/s a leader sends its readers to the followers. Rewiring the routers in the plan would do the same, but sets copies moving at
every election. A follower can feed three routers and not four, which it may be asked to do when all log nodes are wired to two.

## A capped link

`LogBenchmark` ran each node on one core of a shared machine, with the leader's Raft traffic capped at 800 Mbit/s by `tc`, and no
readers. One core cannot parse 600,000 posts a second, so the posts were made 2.5 times as large and as few.

| offered, as posts of the usual size | held | ack p50 / p99 / max, ms | leader, cores |
|--:|--:|---|--:|
| 240,000 | 240,000 | 14.5 / 42 / 69 | 0.64 |
| 600,000 for 10 s | 363,000 | 665 / 729 / 768 | 0.68 |
| 240,000, the next 10 s | 264,000 | 15 / 681 / 711 | 0.54 |
| 240,000, the 10 s after | 240,000 | 14 / 46 / 83 | 0.58 |

The burst filled the link, the writer refused the rest, and there was no election. With no cap, 240,000 posts of the usual size and a reader on
each node, five windows after warming up held the rate on 0.76 to 0.84 of the leader's core, with a p99 of 65 to 143 ms. Neither run had TLS.

## A thousand matchers

A status has about 40 figures, each with its name, so a roster of 1,000 was over a megabyte. Every gateway and planner fetched it from
every log node twice a second: for 20 of them, over 40 MB/s from the leader.

| option | verdict |
|---|---|
| Send only what changed | Not built. Most figures are counters that change each time, and it needs state for each link |
| Ask one log node only | Not built. A node that is cut from that one would look dead |
| Names once a roster, whole numbers as varints, and figures from one follower at a time | Kept. The leader sends under 160 bytes a node |

A follower of the plan that had missed one change got the whole plan, and the loss of a log node sends a third of all followers to the
others just when the plan changes. They now get the changes. Whole plans leave at 20 MB/s, and followers are served 32 at a turn.

`LogBenchmark` with its step `crowd`: 20,000 posts a second, 1,000 reporters and followers, 10,000 groups, two changes a second, and 20
askers of the roster. Two windows of 10 s each, at a load average of about 55.

| | no crowd | first release | now |
|---|---|---|---|
| All traffic, MB/s | 15 | 108, 115 | 46, 46 |
| The same as 330 followers move, having missed a change | | 136 | 46 |
| The leader's loop, cores | 0.08 | 0.11, 0.12 | 0.14, 0.13 |
| Its stalls of over 50 ms | 0 | 1, 1 | 0, 0 |
| Ack p50, ms | 10 | 39, 34 | 9.6, 9.5 |
| Ack p99, ms | 20 | 266, 249 | 63, 55 |

The crowd shared a core and a JVM with the writer, so the waits include the askers' parsing, and overstate the log's part. The bytes
are what counts. While all 1,000 first connect and fetch the plan, p99 was 347 ms before and is 260 ms now.

## A lost group no longer fills the disk

A group with no live copy stopped all trimming, since its last state may be on any matcher. If every disk of it was gone, that
lasted until the log's own disks were full.

| option | verdict |
|---|---|
| Trim anyway when the disk runs short | Not built. It would destroy a group whose holders are merely down |
| A command that gives the group up | Not built. It would also let new subscriptions in there, but needs a new plan step in every role |
| Trim as far as no matcher's disk needs, once all matchers have been up for a minute | Kept. Starting the dead on empty folders is the operator's word that they are gone |

The group still answers 503. A matcher that has one parent of a merge whose other parent is lost still holds the feed for good.
