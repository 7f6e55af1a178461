# Backing up a store, and giving an old cluster one

## The problem

`backup` refused a cluster with a store, so `up` could not start one by default. And a cluster that began without a store could never get one: its old posts exist only in the
matchers' results, often without their words.

## What a backup holds

| Option | Verdict |
|---|---|
| The groups as before, and the shards too | Not built. With a store the groups are a cache, and every leap rebuilds them anyway. They would have doubled the size, and tied the restore to the matchers' names |
| A record in the feed at which all shards checkpoint | Not built. A store node that died during the copy would have needed a twin with that very checkpoint, or a fresh start of all shards |
| Page through the live records | Not built. The store answers only about its present, and a restore would have had to index everything again |
| **Fetch each shard's checkpoint as a store node would, and follow the feed** | Kept. It is [what groups do](log-backup.md), through the same `ShardDownload` |

The checkpoints are of different positions, and the feed in the backup leads each to the same end. A source holds the segments that it sends, so merges go on.

Two things did not carry over from groups. A matcher makes a snapshot when it is asked, but a store node offered only its last checkpoint, which can be older than the backup's feed for up to `checkpoint_millis`, at most an hour.
So a request for a later one now brings the next checkpoint forward. And progress was counted in finished parts, while one shard of a full store takes longer than the patience of 300 s. So a shard that is arriving counts as progress.

## Other nodes after a restore

| Option | Verdict |
|---|---|
| Keep all names, as without a store | After a disaster one seldom has as many machines |
| Let the new planner replace the absent holders | Not built. `restore` must know which shards to put where before any planner runs |
| **`restore` edits the plan in the log's state** | Kept. No node of the new cluster has seen the old plan, so this needs no record and no rule |

Each machine computes that plan alone, from the cluster file. A hash of it goes into the state's digest, so that log nodes which were given different files disagree at once, and not when a plan record first fails on one of them.

## A store for an old cluster

The groups' checkpoints are replayed to the backup's end, and their bodies merged by position into shards. Any set of true posts that includes all results gives those same results. Two things break that.

**An id with several posts.** The store takes a repeated id for a replacement, and would have swept the older posts out of results within 2 s. They are added beside each other instead. Edits already removed all of an id's posts.

**Words.** A router often sends only the terms that passed, joined with no gaps, so the text must be split again, by today's rules. We first saw only one side of that: a holder may no longer match, and lose its post.
The other side is that a subscription which passed the post over may now match, and gain it at the rebuild.

| Option | Verdict |
|---|---|
| Give each post only its holders' keywords | New searches with `existing` would miss nearly all old posts. Nor is it exact, since a holder has up to five keywords and the post had one |
| Split again, and add what holders lack | Misses the gains |
| Keep each release's rules | Nothing says which release split a post |
| Keep the matchers' results, and rebuild nothing | The result would change at the first fill or rebuild instead |
| **Split again, ask the new store for every result, amend the posts that differ, and repeat** | Kept. It knows nothing of how rules differ, so it holds for later ones too, and it checks the whole conversion |

(The form of an amendment has [changed since](bug-old-spellings.md).) An amended post has its typed words, with bars on the keywords that must not find it, and a field for each holder. The term by which it truly came to a holder is never barred, since no subscription can gain by that, so the rounds end.
`all` and `none` could defeat this argument once rules change under them. `restore` then refuses, and names the subscription.

| Backup of 0.3.0 | Subscriptions | Posts in results | Amended | Time |
|---|---|---|---|---|
| The awkward examples of the manual's page on words | 222 | 115 | 7 | |
| `bench --shape listings`, taken under load, 419 MB | 100,004 | 144,108 | 0 | 95 s on one thread; 51 s with the shards asked side by side |

These are single runs on three cores of a loaded machine. About two thirds of the processor's time is the check. The store came to 250 MB. Nothing larger was run; at this rate 40 million subscriptions take hours.
