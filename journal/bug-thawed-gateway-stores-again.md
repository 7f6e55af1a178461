# A gateway that woke from a long pause stored abandoned writes again

**Found by** a model testing the clients, on real processes.

**How it showed.** One gateway was stopped with SIGSTOP. Clients posted through it, gave up after 10 s, and stored their posts through the other. The feed moved past the retry window. The gateway woke, read the
first tries from its sockets, and stored them: 13 matches for 10 posts. At the full load that takes a pause of four minutes. The same model showed that 15 s is enough for an abandoned `undrain` or `planner resume` to undo a later `drain` or `planner pause`.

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

**Test.** `ResendTest.aWriterThatWakesFromALongPauseStoresNothingThatWaitedForIt`, which failed first with the write at position 70,003. `PauseTest` shows the closing. The refusal by a request's age has `PauseTest.aRequestThatBeganBeforeALongPauseIsRefusedAfterTheWaking` and a case in `ResendTest`; both fail without it.

**Cost.** After a pause of over 4 s, a gateway refuses writes for a second more, and its clients connect again.

## A paused proxy, and a suspended machine

That fix went by the gateway's steady clock. A proxy's pause is not on it, and a suspended machine's may not be. On real processes, with a window of 2,000, a proxy held the JavaScript client's first try
while the client stored it through the gateway. Released three windows later, it was stored again.

**The idea.** The danger is not time but positions, so date a try by a position. If the feed had reached `P` when a try was sent, any retry lies after `P`, and is remembered while the feed is within a window of `P`.

**Suspension.** The log closes a silent link, so a woken gateway must hear `LEADING` before it can send. That message now has the feed's end and the window. An end over a quarter of a window past what the gateway knew counts as a pause,
and the machinery above does the rest. The first table rejected positions because a woken gateway learns the new one before it reads its sockets. That holds for stamping each write, but not for noticing the jump.

**Proxy.** Only the sender can date a try. Both clients send `Nearwatch-Seen` with their last receipt's position. Half a window later the gateway answers 412 with its own position, and a client that is still there sends again at once.

| rejected | why |
|---|---|
| The client sends a time | A browser's clock may be anything, and gateways' clocks may differ |
| A query parameter | An earlier release's gateway answers an unknown one with 400, and ignores a header |
| The new position comes in a header | A proxy that drops it would leave a client with 412 for ever |
| The log checks each write's position | It is exact, but changes the rules of the feed. The margins of a half and a quarter need no such change |
| Refusing by positions alone | With a window of a few batches, a busy feed would outrun every try. So an end stays good for 2 to 4 s |
| Treating a jump as a pause in every writer | The planner hears the end only when it proposes, so each election would have held a repair up for a second |

**Tests.** `ResendTest.aWriterWhoseClockSleptWithItStoresNothingThatWaitedForIt` and `PauseTest.aTryThatAProxyHeldUntilItsRetryWasForgottenIsRefused` stored the write twice without the fix, and each client has a test of the header.
The proxy's case now gets 412 on real processes. The suspension was run only in the simulation, whose clock can stop.

**Cost.** `feed-write` 6. A client's first batch, and its first after half a window, are sent twice. A page on another origin sends a preflight for writes. A gateway that was cut off for a quarter of a window, or that sees a leap, refuses writes for a second more.

**No fix is possible** for a sender that dates nothing. Its held try and a new write under a forgotten id are the same bytes on a new connection, so only remembering every id for ever could tell them apart. To the cluster it is a retry past the window.
An operator's order that a proxy holds has no date either.
