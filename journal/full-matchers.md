# Nearly full matchers passed groups round

## The problem

A matcher's room follows its disk's free space, which wavers by 5 to 12% with each round of checkpoints and compaction. Above 85% of the room the score is steep.
So a matcher at a low moment gave a group to one at a high moment, and half a minute later that one passed it on. The [first remedy](market-at-full-size.md) counted a nearly full receiver as 3% fuller, which was a guess at the waver.

## The options

Moves in five minutes, after five in which to settle, on the 14 make-believe matchers of `FullMatchersTest`. Each room is drawn anew every 5 s.

| | 80% full, room ±8% | 90%, ±8% | 90%, ±12% | 95%, ±8% |
|---|--:|--:|--:|--:|
| A receiver counts as 3% fuller | 105 | 109 | 417 | 116 |
| As 10% fuller | 3 | 22 | 74 | 39 |
| It counts with its least room of the last 30 to 60 s | 12 | 14 | 17 | 12 |
| **Of the last 2 to 4 minutes** | 0 | 0 | 1 | 0 |

A sender is judged by its present room, which is at least its least. So each move for memory lowers the score as reckoned by least rooms, and those hardly change. The constant of 3% is gone.

Two more were not built. A mean of the room would be slow to relieve a matcher whose disk another program fills. The least room for senders too would have a matcher shed groups for minutes after a moment's shortage.

## The price

A matcher whose disk has just been freed or enlarged gets groups for balance up to four minutes later, unless it restarts. Repairs go by the present room, and only prefer another matcher.

It was not run on a real cluster that is nearly full.
