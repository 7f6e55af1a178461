# Delivery when posts leave

Streams and `/v1/changes` both took a result's newest post for the time of its last change. With removals that is wrong three ways: a result can change and gain nothing,
it can gain an old post, and for a moment it can be **short**, waiting for a fill. The engine now dates each match (`entered`) and each loss (`lostAt`). This is what delivery makes of them.

## Streams

| question | chosen | what lost |
|---|---|---|
| How does a gateway learn when a result changed? | One more number in a result, only if it has spares | Each match's `entered` on the link: up to 20 more numbers, where a result in a surge takes 59 bytes in all. And it would not help, since a post that left and came back has a new `entered` and is no news |
| What is news in a delta? | The gateway keeps the order that it last sent, 8 bytes a match | Keeping it with no store too would be one path, and costs a cluster that needs none of it up to 176 bytes a watch |
| Where do the bodies come from that the compact form sends again? | The copy sends all after a removal, and the gateway drops those before its rank | Bodies kept at the gateway: 128 MiB is some 13,000 results of 20 posts of 500 bytes. The last order kept at the matcher too would about halve the bodies on the link; not built, and worth trying if removals make cold reads |
| What does a short watch wait on? | It stays watched, so its fill goes first, and the engine's change wakes it | Trying again every 250 ms, as for a missing body, adds half of that to a wait of about 100 ms |

A wrong guess: that labelling events with posts and ticks' ends kept them out of edits. A stream starts at the reader's `min_position`, which can be any number, and its first results were labelled with that.

With no store it costs nothing that can be seen. Four alternating runs of `bench delivery`'s surge, on three cores of a heavily loaded machine, in thousands a second:

| | matcher's results | gateway's events |
|---|---|---|
| 0.3.0 | 658, 650, 645, 614 | 583, 584, 619, 575 |
| now | 659, 692, 644, 649 | 586, 725, 626, 618 |

An earlier pair gave 785 and 814 for 0.3.0 against 638 and 447, with 11 s of system time in the second run against 3 s.

## A result that is short at a round's aim

`progress` promises every match that is in a result as of its position. Nobody knows a short result as of the aim, and nobody ever will: the store answers only about its present.

| option | why not |
|---|---|
| Send the sure part, marked as partial | No result may be partial, and old readers would take it for whole. |
| Skip it; the fill makes it a change of a later round | Loses what entered between the last aim and the start of the wait, and the posts of the wait come as `moved_up`. Both are lost alerts. |
| Skip it, and send all its matches again after any wait | Alerts again for matches that are months old, and `progress` is still untrue meanwhile. |
| Refuse the page, as for a missing history | One subscription stops its group's changes. |
| Keep the group's position until no result is short | While the store is down, each round repeats all changes since it went. |
| Have the gateway list the short ones | A mass expiry makes millions short, and each reader would keep them all. |
| Send the result later, and then `progress` for the earlier aim | Positions on a connection would go back. |
| `progress` waits for every short result | A newcomer with `existing` is short for two trips through the log. At 3,000 subscribes a second, hundreds are short at every aim. The test with one newcomer a tick got no `progress` at all. |
| `progress` never waits for newcomers | One who subscribes to a quiet cluster and reads up to the next `progress` would have nothing, though waiting one round costs little. |
| **Leave it out, keep two numbers for each group, and wait except in a run of newcomers** | Chosen. |

A page says from where matches are owed, and whether all that it left out are newcomers with no match yet. The next question passes the first back, and it applies only to results whose wait has ended since,
so the others are not repeated. `progress` and the `id:` lines wait. Once a round has met a wait, later rounds pass over the newcomers that came after its aim. That aim stays fixed until a `progress`
is sent: were it each round's predecessor, waits longer than a round would starve it still.

Passing over a newcomer is safe to resume from, since all its matches enter later. Only their cause needs care, because the reader has lost what was owed. So if a subscription takes existing posts and none of its matches
is as old as the reader's position, each that came by a wait and was posted after the subscribe is `new` or `edited`. That can call a post new that moved up in a later wait, which is an alert too many and never one too few.

A result can be short since before the history begins, so the engine keeps its short subscriptions by hash. Looking back through the history instead misses a wait that began before the reader came.

A wrong guess: that the history shows every wait that has ended since the last aim. The other copy may have taken one step across that aim, with the whole wait inside it. Three of 300 seeds lost an alert so.
Now a copy trusts its history for this only if the last aim is the end of one of its steps.

**The cost** is that the promise has an exception: a post to a subscription that is a round or two old may come after the `progress` that covers it. A store that is down stops `progress` once any result is short.

## Owners

Each change names its owner. Reading the subscribe for that would put a read of a file behind nearly every change, and catching up from files is already the slow case. So the engine keeps the owner in the
subscription's record, at its length and 2 bytes. This was not measured against the read.
