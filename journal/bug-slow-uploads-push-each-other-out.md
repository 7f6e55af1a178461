# Slow uploads of wide watches pushed each other out

**Found by** the model that [fixed slow uplinks](bug-wide-watch-on-slow-link.md), by reading, and then by a model testing the clients.

**How it showed.** Eight JavaScript watches of 45,000 ids, each over 150 KB/s, on a gateway with room for three bodies. One upload takes 15 s. One began after 15 s, six after 63 to 89 s, and one not in 130 s.

**Causes.**

1. A body that had rested for 5 s gave way to a new one, since behind a balancer it may have been finished elsewhere. On a slow link every body rests longer than that between two pieces.
2. Its sender was not told. It took the longer list of lacking pieces for another gateway's, and sent the same piece up to 50 times.

**Fix.** The gateway remembers the name. The next piece gets 429 with `Nearwatch-Whole`, on which the clients already begin again. That the sender came back shows that it is slow and not gone, so its body is then not pushed out again.
Such bodies may take half of the room, and one always may, so a crowd gets through in turn. The same eight began within 35 s.

| not built | why |
|---|---|
| Counting a piece from its first byte | nginx passes on nothing of a request until it has all of it |
| A longer rest for all | Behind a balancer every wide watch leaves a body on each other gateway, which would then shut newcomers out |

**Tests.** `WatchPiecesTest`: `aCrowdOfSlowSendersGetsThrough` and two more.

**Cost.** A body that is pushed out is sent again from its start. A spared one that another gateway finishes holds its room for 2 minutes.

## Short pieces ran a gateway out of heap

**Found by** a model testing the core. 600 watches of 500 ids, each sent as one piece, ended a gateway of 256 MiB.

**Cause.** A complete body was given 1 MiB for each piece, but charged only for its size, and a crowd of them waited to be parsed. It is now given its size.

**Test.** `WatchPiecesTest.aWholeBodyTakesNoMoreMemoryThanItsSize`, which failed first.
