# What the records gain at format level 3

## The problem

Sleeping subscriptions, alerts, areas, lists, expiry and edits of a search all change the subscribe. Its facts had fixed
fields, and a length of two bytes. Each feature would have needed a level of its own, or a flag of its own in one byte.
And an alert depends on whether a replaced post matched, of which a remove had only hashes.

## The design

These were weighed by argument. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Optional fields | One flag, then `Tags`: number, length and bytes, by rising number. The order gives equal searches equal bytes | A flag for each: five were left. Protocol Buffers: it passes over unknown fields, and here an unknown field changes what matches |
| Facts over 64 KiB | The length 0xffff, and then four bytes. No stored record has that length, since a write had 16 KiB | A varint: every stored record would have changed. A new kind of record: every role switches on the kind |
| Only alerts | k is 0, with no spares, and the tag `ALERT` | A kind of its own, for the same reason |
| No keyword | The layout stays. The gateway writes keywords that nobody can type, and that posts have without saying so | No words at all: routers, engines, anchors and summaries each know a subscription only by its terms |
| The old post's attributes | In the remove, in place of their codes, which readers work out from the values | In the new post: they would outlive the old post's erasure. From the store: it drops a body after about a minute. In every remove: withdrawals and expiries alert nobody |

An attribute's code takes 8 bytes, and its value takes its name and its JSON, and 3 bytes more, or 11 for a number. So a
replacement of a post with a price and a category grows by about 25 bytes. Other writes do not change. Nothing but the
feed keeps a remove, so the values are erased when the words beside them are. A stand-in has no attributes, so its remove
is as it was.

## What is kept free

New tags are added at the end of `Tags.Tag`, at this level until it is released: a language. An area [needed none](areas-and-lists.md).

| Record | Layout | For |
|---|---|---|
| Kind 13 | An unsubscribe's, with the first pin, anchor, lane, group and target. It [was built](bug-old-spellings.md#subscriptions-in-a-running-store) with a whole subscribe after that, and no tags | A change of one subscription. Pausing is such an edit |
| An unsubscribe with `Tags` after it | An unsubscribe's | An expiry. It [was built](expiring-searches.md) with one byte for the reason. Every role then ends the subscription as it does today |
| Kind 14 | A widen's: the group, and then a list of targets | Sleep. It [was built](sleeping-subscriptions.md), with kind 15 for keeps |

The log stamps the group into the first two as it does into an unsubscribe, so routers still need no tree.
