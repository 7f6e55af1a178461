# A replay of a long feed of subscribes ran a router out of heap

**Found by** a model reading the code, after [the bulk load's bug](bug-bulk-load-kills-router.md). It is now shown on real processes.

**How it showed.** 100,000 subscriptions of five phrases came and went, and both matchers then started on empty disks. A router of 48 MiB ended for want of heap, with one subscription alive.

**Cause.** A router reads the outline from a summary's stamp to the newest tick at full speed, and queues each subscribe's keywords until a copy gets there. So the queue followed the length of the feed.

**Fix.** Once the queues take a sixteenth of the heap, a summary with more than an equal share *rests*: it reads nothing until half of its queue has gone. Another pass then goes on from there, and ends when no summary is left in it.
Summaries that follow the newest tick never rest. Their queues count against the router's room, which refuses subscribes.

| rejected | why |
|---|---|
| Widening at once, in place of queueing | The table would then hold every keyword of the feed's history |
| One limit for all groups | A matcher's lagging copies share their asks. A group far ahead could take all the room, and the one behind could never move |
| Letting each pass run to the newest tick | Hundreds of passes would each read the whole outline |
| Ending a pass as soon as no summary stands at its position | A live group's summary further on would wait for the whole replay |

A copy can get past a resting summary through other routers, so a copy's own tick also ends the rest.

**Test.** `LongReplayTest`, where the router held 487 MB without the fix. The real case now takes 17 s on a loaded machine, and the router keeps 12 MB of room.

**Cost.** A small router reads parts of the outline twice in such a replay. With 4 GiB, nothing changes below 8 million waiting words.
I first weighed a word at what it will cost in the table, which made passes four times as short for no gain.

To try the rests hard, the limit was set to 300 bytes. 40 seeds of the simulation passed. Some of the matcher's tests ran out of time, since each pass then took one tick, and they passed with 6,000 bytes.

**Left, by reading.** The router also notes where each tick of a pass ends, at about 150 bytes a tick, and forgets those only after the pass. That follows the number of retained ticks, and was not run.
