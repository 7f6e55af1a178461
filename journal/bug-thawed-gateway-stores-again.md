# A gateway that woke from a long pause stored abandoned writes again

**Found by** a model testing the clients, on real processes.

**How it showed.** One gateway was stopped with SIGSTOP. Clients posted through it, gave up after 10 s, and stored their posts through the other. The feed moved past the retry window. The gateway woke, read the
first tries from its sockets, and stored them: 13 matches for 10 posts. At the brief's load that takes a pause of four minutes. The same tester showed that 15 s is enough for an abandoned `undrain` or `planner resume` to undo a later `drain` or `planner pause`.

**Cause.** The window is reckoned from the retry, but here the first try came late. A write may take 4 s, but that time began only when the gateway read it.

**Fix.** `Pauses` notices that the writer's timer has not run for 4 s. From then until it has run 20 more times, about a second, and for any request on a connection that was accepted, or last answered, by then:

- the gateway answers writes and orders with 503, stores nothing, and is not ready;
- `FeedWriter` sends no write that it holds, and gives each up as unknown. That covers the rest of a long batch, whose next part would have had 4 s of its own.

The second is counted in runs of the timer, so a starved process gets longer to accept what waits. Streams go on. Other connections are closed meanwhile, or each one's next write would be refused.

**Wrong guess.** I first dated a request by when its head was read, thinking that a second was enough to look at every socket. A model testing the fix queued 2,000 batches, and the gateway refused 300 and stored 46,000 posts
of the rest. Only accepting is quick, since it has a thread of its own.

| rejected | why |
|---|---|
| The write carries the position that its gateway knew, and the log refuses an old one | A woken gateway learns the new position before it reads its sockets |
| The client sends a position or a time | It changes the API, and helps no other client |
| Dropping a request whose connection has closed | The close comes after the request's bytes, and a proxy may keep the connection |

**Test.** `ResendTest.aWriterThatWakesFromALongPauseStoresNothingThatWaitedForIt`, which failed first with the write at position 70,003. `PauseTest` shows the closing. The refusal by a request's age has no test of its own; the testers' scripts for writes, orders and a backlog held with it.

**Cost.** After a pause of over 4 s, a gateway refuses writes for a second more, and its clients connect again.

**Left.** A request that a paused proxy holds, or one in flight when a virtual machine is suspended with its clock, still looks new. To the cluster it is a retry past the window.
