# One frozen host stopped a matcher

**How it showed.** The log's leader and a matcher freeze together. Routers send the next leader's first ticks, which wait in the matcher's sockets. It wakes after the log has trimmed them, cannot have their checksum
[confirmed](bug-lost-post-is-lent.md), and stops. The zones' seeds met that only by chance, and after other changes not at all. A test that aims at it failed in 6 of 6 seeds.

**Cause.** A tick did not say whose it was, so the new leader's looked like ticks of the old one that a rollback had lost.

| Option | Verdict |
|---|---|
| The log keeps the checksum of each run's first tick | It shows that a stretch entered a run, but not that it stayed there: it may have gone on into a lost one. A matcher would also have to keep every tick's checksum until it hears the log |
| Do in place what a restart does | A running folder would have to cut its files, and after a mere election it would cut true posts |
| **A tick names its run** | Built. Two feeds that have a position in the same run are the same up to it, so this is exact |

The log stamps a tick as it makes it or reads it back, from the runs in its state, so no file changed. Routers pass the stamp on. A tip whose stamp is the log's run at its position is settled with no question, and that is now the case at every election.
Any other is asked about as before, and stops the matcher if the log cannot show its checksum.

The history that a woken matcher reads first has waited in a socket too, and may lack the tick's run. So a trimmed tip is judged only by a history that reaches it.

**Cost.** 8 bytes for each tick on each link. `feed-read` 5 and `feed-tick` 2.

**Left.** [Two more ways to the same stop](bug-confirmed-tip-stops-matcher.md) were fixed later. The store's `Ancestry` could use the stamps in place of its checksums.

**Tests.** `FrozenHostTest`. `TrimmedHistoryTest` has one and two elections, and a rollback into the very run that the ticks name, which must still stop the matcher. `ZoneLossTest` excuses no stop.
