# How the log knows that a lookup is still true

## The problem

A `PUT`, a `DELETE`, an expiry and a fill each rest on what the store said at some position. The log must refuse the write, or strike posts out of the fill, if something
has happened since. So it needs the recent writes by id and the recent removes by position. That state must be the same on every log node, survive a restart, be fetched by a node that
rejoins, and be audited like the rest.

## Options

All figures are computed, for 60,000 posts a second of which a sixth are edits, and as many removals. None was timed against another.

| | memory | at a restart | oldest lookup | positions a second |
|---|--:|---|--:|--:|
| Two hash tables of the last million positions, in the checkpoint | 40 MB | read with the checkpoint, which is written each second and would grow from kilobytes to 40 MB | 8 s | 120,000 |
| The same tables, made again from the ticks | 40 MB | needs a million positions of ticks with no hole, so trimming, fetching and backups all get a new rule | 8 s | 120,000 |
| **Rows of the retry keys** | 0 | nothing new | the retry window: 89 to 133 s | 120,000 to 180,000 |

Every record has a row among the retry keys already, with files, mending, fetching and an audit. A post that is sent with `POST` is found there by its id. The rows of the other records have keys that nobody asks for, so
they can be given useful ones: a remove's from the position that it names, and a put's from its id, in a name space of its own. A `POST` after a `PUT` is then no retry of it.

## What it costs

An edit's own retry key needs a row too, and so a position. That is the **note**, one byte at the end of each edit. The design needed it anyway for a keyed write that changes nothing. Its row keeps the answer in the 48 bits where a
subscribe has its anchor and lane: whether anything changed, and how many records back the old post lies. Positions would not fit, since they leap by up to 2^53; a count of records does.

So a withdrawal takes two positions and a replacement three, and the retry window of 16 million covers fewer seconds: 267 with posts alone, 133 once as many expire, and 89 if each of them is withdrawn instead.
Expiries share one note among many removes. If that proves too short, the window is a setting, at 30 bytes a position.

## Decisions on the way

- **An edit is stale only for what concerns it:** a post with its id was added, or one that it names was removed. The first plan was "any write to the id", which needs a second row for each remove.
- **An expiry is a sweep, which is never stale for another write.** It drops the removes that someone else has made, and stores the rest. So all copies of a shard may sweep at once.
- **A stale edit holds up the rest of its request.** Otherwise a later line of a batch would be stored first, and its positions would not rise. The first draft did that for every edit, but a gateway joins single
  writes of many callers into one request, and strangers would have been refused. So only an edit that *leads* does it.
- **A lookup from before a leap is stale**, since that store may have seen writes that the log has lost.
- **Spares are in the subscribe record**, and not a rule of the engine. A copy then needs nothing but records, and the number can be tuned with no new format. The log rejects a subscribe whose spares do not fit the plan.
- **The terms of `all` and `none` are among the subscribe's words.** Routers, phrases and boxes then treat them as keywords with no new code, which is what they need.
- **Numbers in filters are doubles, with a remainder from 2^53 on.** Plain doubles would let a filter on a dealer's 64-bit id pass its neighbours. Exact decimals would need parsing in the matcher's hottest loop, and could throw there.
