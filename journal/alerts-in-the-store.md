# Alerts are found in the store

## The problem

The nearest k make a poor alert: on real house sales, 76% of the matching homes within 10 km never entered a list of 20. An
alert is for every new match, and a reader that was away for hours must get what a live one got. The aim was 4 million
searches, 25,000 puts and 500,000 alerts a second.

## Where

The first plan was to put them in the matchers' engines. Reading the code changed that. Only the chosen design was built, so
the others have arguments and no numbers.

| Option | For | Against |
|---|---|---|
| In the engines, with posts from the routers | Summaries send a post only to the groups that need it | A search with both `k` and `alert` needs a second reach that never narrows or sleeps. A reader's place must be carried through splits, merges and rebuilds. An old tick needs routing again for each reader that is behind. A post that alerts a million runs on the thread that makes results. The planner must price output that depends on who reads |
| A stored log of alerts | Catching up is a plain read | New durable state, with its own replication, erasure, backup and forks. At 20 alerts for a put it is several times the feed |
| In the gateway that has the reader | No protocol | Every connection, and every failover, loads all the searches of its part |
| A role of its own | Its own heap and cores | One more kind of process, which would follow the whole feed and load from the store anyway |
| **In the store nodes, by shard** | They have every subscribe and follow the whole feed. Shards never split, a hash balances them, and each has other copies. One hop fewer than a result | Every post meets every shard's index, so the cost of a post grows with `store_shards`. A post's body is sent once for each shard in which it alerts. The index takes the store's heap |

So routers, the planner and its cost model know nothing of alerts. Admission counts the index's heap, and
[a new search's output](alert-output.md). Posts are never held for their alerts: slowing writers for a reader's sake would delay results, and the feed already holds a day for
readers that are behind.

## Smaller choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Live and old ticks | One mechanism: a pass with its own reader of the feed, which readers share when it covers their place | A hook in the store's own reader for the present, and passes for the past: two paths, and a hand-over between them |
| Repeats after a failover | One order on all copies, by post and then search, and a place in it | Remembering what was sent since the last progress: unbounded for a post that alerts millions |
| Loading the index | Subscribes that alert share one odd key in the table of ids, whose hashes are even | Reading all subscribes: tens of seconds at each start, even with no alerts. A new table: a new format of segments |
| Threads | The loop queues changes, and workers apply them under a lock | Searching on the loop: lookups, and so all puts, would wait for alerts |
| A search with no `k` on a matcher | A record with one vacant place and no terms | Leaving it out: reads, watches and their ends would each need a second path |
| A stale gateway's remove, just after `finalize` | The log calls the edit stale, and the gateway makes it again | Guessing the cause without the old attributes |
| An `after` from before `finalize` | It is served, since nothing could alert then | A 410, which would need that position in the plan |

## No keyword

A search for a category must not be a candidate for every post near it.

| Option | Verdict |
|---|---|
| One term that every post has | It is the fallback, for a search with only a radius or ranges |
| Terms for attributes, stored in posts' words | Older posts would lack them, and every post would grow |
| **Terms for attributes, worked out where posts are routed** | Chosen. A remove has the codes already, and a router does this only while it knows of such a keyword |

The gateway picks the condition, with no statistics: strings before numbers before booleans, and then the fewest values. A
`country` that every post has can win over a `category` in that way. The store has no postings for these terms, so a fill
for a rare category looks at the columns of many posts.

## Numbers

`bin/nearwatch bench alerts --radius 3500`, with one shard's million searches and 5.0 alerts a post, in the thread's own
time. The machine was a 32-core AMD EPYC with a load of about 100, so these are slow.

| Step | µs a post |
|---|--:|
| Walking each term's tree depth first | 31 |
| All trees a level at a time, touching nodes and candidates first, with one branch for a box | 17 to 22 |

A search takes 281 bytes, and a million are indexed in 3.5 s. Rendering takes about 1 µs an alert, of which over half is
the AES of its id. So the aim above should take about 2 cores in the stores and half of one in a gateway. That is worked
out, and was not run.

One thread reads 45,000 to 60,000 posts a second at these figures. That is about twice the aim's live rate, where four times
was wanted for catching up, so a pass hands its ticks to three. One connection renders about twice the aim's alerts, so
such a reader needs two parts or more. Neither was timed on a cluster.

## What an edit in place will need

- `AlertSearch` must keep the position since which it has been alerting, apart from its id's.
- The old and the new version must change places in one noted change, so that no pass sees neither or both.
- `SearchTree` appends, since searches come in the order of their positions. An edit must insert, or take its old entry.
- An area changes only `AlertSearch`: its box, and its exact test.

## Wrong guesses

- The simulation called a `new` alert false. Its writers had sent a reused id to a gateway with no plan yet, which does not
  look for the older post. Over HTTP such a gateway refuses all writes, so the writers now do as it does.
- A test of retention went back 20 s and got no 410. The live pass still had those alerts, so the reader was rightly served.
