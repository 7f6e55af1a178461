# Changing a search in place

## The problem

To edit a search, a site had to subscribe again and unsubscribe. That changed the id, broke read tokens and streams, and could lose an alert.
The [revision](bug-old-spellings.md) already put other words in a subscription's place. A user's edit needs more: an answer that is true (410 once the id has ended,
the owner kept), a pin that moves, a `k` that comes and goes, and alerts that skip a pause.

## Who knows whether an edit counts

The log has no subscriptions, only its retry keys. These were weighed against the code, and only the last was built.

| Option | Verdict |
|---|---|
| Append it, and let engines and the store pass over one that came too late | This is what respelling did, with a *basis*. The sender gets 200 for an edit after the end, and `/v1/feed` shows edits that never held |
| Append it, and then ask the store whether it counted | A void one has used up its retry key, so it cannot be tried again. And a retry after a minute cannot be told |
| The log keeps a table of recent changes | New state in every checkpoint and audit. A hashed one of 65,536 slots would fail a batch of 1,000 edits about seven times |
| Unsubscribes get a retry key made from their id | A repeat would be a duplicate with an old position, which breaks the order of a batch |
| **Send it inside an edit, as a put of a post is** | Chosen. The lookup, the check against later writes, the order in a batch and the guard against a keyless repeat were all there. The basis and its rule in two roles are gone |

The price is a note of one byte before each unsubscribe, whose row tells the log of the end. At 2,500 unsubscribes beside 60,000 posts a second, that is at most 4% of the retry window.
An expiry goes the same way, which settles its race with an edit that puts it off.

An edit that must not be stored (ended, another owner, no room, a time that has passed) is still sent, as a draft that the log can only call stale. So a retry finds its receipt, and a refusal uses up no key.

## The rest

| Question | Chosen | Rejected, and why |
|---|---|---|
| Since when it has alerted | The gateway copies it from the version that it looked up | The store works it out: its record must equal the feed's, since mends borrow from there |
| A moved pin | The record has the new pin, and a map has the first one for those that moved | Another group: the id seals the group's facts. A flag in the record: none is free, and every record would pay |
| No `k` any more | A record with no terms, dated by its version | A list that no post can enter: each edit of a search that only alerts would cost a fill |
| Distances on a stream | Each result of a revised subscription has its version and pin, about 11 bytes | Only the first: a result that is overwritten or dropped would lose it |
| Distances in `/v1/changes` | The page has each match's rank | The pin: a page is as of an earlier position, where the pin may have been another |
| What a read shows | The matcher keeps the latest version's record in place of the first | Borrow it from the store: reads of awake results would need every edit's shard |

**Two traps.** A late widen of an older version can have the same terms and another pin, and routers would open the wrong place; `RevisionTest` plays it.
And the JavaScript client took a result for unchanged if only its distances differed.

## What is left

The store keeps the first version until the subscription ends, since its tables of pins, owners and positions point to it. A subscription that has moved far widens its group's boxes, and nothing moves it to a nearer group.
