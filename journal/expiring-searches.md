# Searches that expire

## The problem

Sites end a saved search after some weeks. They had to keep a timer for each, and unsubscribe it.

## The design

These were weighed by argument. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who ends it | The store's sweep, from the table that has posts' expiries. It has the rules for clocks and for a holder that fails | Each matcher by its own clock: copies would differ. A heap in memory: filling it reads every subscribe at each start |
| The record | An unsubscribe with one more byte, so every role ends it as before | [`Tags`](format-level-3.md): there is one reason, and nothing else to say |
| How a stream learns why | Each copy remembers its last 16,384 expiries, in memory | A fate in the snapshot: it would grow with the feed. So a late watcher may hear `unsubscribed` |
| A time that has passed | The gateway marks the record, and the log turns it down only if its key is new | A 400 from the parser: the retry of a stored subscribe would be told that nothing was stored. The log's own clock: a leader's is checked by nobody |

## A search that no store node can read

The sweep made the unsubscribe from the record, so such a search never ended. An unsubscribe has the whole key, by which the log finds the group.
The index keeps a hole's position, place and lane, but not its anchor. These were weighed by argument.

| Option | Verdict |
|---|---|
| Keep each search's key beside the posts' digests | 14 bytes a search and a new layout, and the same wrong answer if that block is lost too |
| The sweep sends one unsubscribe by position to each group | A split between two of them would leave a child that had none |
| One record that routers give to all groups, like a blind remove | Routers, their messages and matchers' picks all go by one group for such a record |
| **The log repeats one unsubscribe by position for every group, in one tick** | Chosen. It needs nothing of the segment but the position, and only engines, rebuilds and `/v1/feed` can tell it from any other |

If the expiry is lost too, it is [bounded as a post's is](bug-scar-stops-erasure.md#a-lost-expiry). That had a second bug: a subscribe in doubt stopped every visit of
the table of expiries that met its range, and so the sweep of the whole shard.

This does not let the shard's other searches alert meanwhile. Nothing tells what the lost one would have matched, and a reader that had passed those posts would never be given them after a mend.
Its expiry does end that wait.

## With a change in place

An edit that puts off the expiry races with the sweep. So an expiry, blind or not, goes to the log [inside an edit](changing-a-search.md), as a revision does,
and the table has the revision's expiry in place of the subscribe's.
