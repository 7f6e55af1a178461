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

## For changing a search in place

An edit that puts off the expiry will race with the sweep. The unsubscribe must then name the version that it was made from, as a revision does,
and the table must have the revision's expiry in place of the subscribe's. Today's revisions only respell, and keep the expiry.
