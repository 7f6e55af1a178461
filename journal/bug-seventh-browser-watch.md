# A browser's seventh watch never started

**Found by** a model testing the clients, in Chromium. Six watches also block every other call to that gateway.

**Cause.** A gateway speaks only HTTP/1.1, for which a browser opens six connections to a host, and a read token covers one subscription.

**Fix.** In a browser, three watches keep their streams, counted over all tabs by the browser's locks. Any other takes turns: it connects, reads up to its first `progress`, and
leaves for half a second. A turn asks for the present position, since a gateway that is cut off would otherwise confirm an old one for ever.

| not built | why |
|---|---|
| HTTP/2 in the gateway | Browsers speak it only over TLS, and a default nginx would still speak HTTP/1.1 to them |
| One stream for all of a client's watches | Read tokens cover one subscription each, and tabs do not share a client |

**What failed.** At first any number of turns ran at once, and a model testing that showed two held-up turns taking the last connections, so that posts failed. Now two run at a time,
and a silent one ends after 2 s.

**Tests.** `awkward.test.js`, "two tabs have seven watches each, and still make calls", and `watch.test.js` for turns that are held up.

**Cost.** From the fourth on, a watch is up to half a second later, and makes two requests a second. A round takes half a round trip for each such watch, which passes 2 s at
about 30 of them and 100 ms. A page that uses `EventSource` itself still has the browser's limit.

## Turns that blocked each other

**Found by** a model testing the clients in Chromium.

| what happened | cause | now |
|---|---|---|
| One slow listener stopped all turns | A turn held its lane while the listener ran, and each turn drew a lane at random, so all ended up behind it | The listener is called after the turn, and a turn takes whichever lane is free |
| So did a watch with results but no progress | Only silence ended a turn | A turn has 2 s past its first results, which doubles for a watch that needs it. After a turn that was long or failed, a watch keeps to the second lane |
| The last of 20 watches left a silent gateway after 80 s, with no warning | Each waited in line to spend its own 8 s there | A watch skips a gateway that its client has left, and 8 s without a turn are an interruption |

**Tests.** `turns.test.js`. On real processes the last of the 20 now has its result after 8 s.

**Cost.** A turn's events are held in memory until it ends.

## Thirty watches on a distant link (open)

A turn needs a connection of its own, since only closing it ends a stream, and six are all that there are. So a round grows with the number of watches, whatever the
order. Plain reads in place of streams would save the handshakes, but only move the limit. A cure needs one request for many watches. The client could merge those of one
tab that have a bearer token, but a public page has a read token for each, and the API takes only one. That is a new call, and was not built. The last test of
`turns.test.js` shows the delay, and is expected to fail.

## A token server or a dialog held the lanes

**Found by** a model testing the clients in Chromium.

| what happened | cause | now |
|---|---|---|
| Two watches whose token server hung stopped all turns | The token was fetched inside the turn | It is fetched before. A 401 ends the turn, and the next begins with a new token. The refusal of a new token is final only within 1 s, since it may expire in the queue |
| `confirm()` in another window stopped all turns | That window's waiting requests were granted both locks, and its code did not run to free them | **Open.** The waiting watches report interruptions |

| tried for the dialog | why it went |
|---|---|
| A tab that holds no lane after waiting 1 s uses a spare one of its own | Built, and it brought the result after 2.6 s. But a model testing it showed five tabs that watched a group which was down taking all six connections, so that sound watches were 7 s late |
| The same, but not for slow turns | Built, and worse: sound watches had no turn for 15 s. Most likely the other tabs' first turns still filled the connections, so that sound turns were long, and then had to queue with the slow ones |
| Steal the lock | Not built: it goes to the next in line, who may be the same window again |

The spare lane is gone again, since an outage of one group must not hold up the others.

**Tests.** `turns.test.js`: "a silent token server…" failed first, and "slow turns of several tabs…" failed with the spare lane. "turns go on while another tab shows a dialog" is expected to fail.
The test of the silent gateway there ran on real time, so that a stall of the machine could make a sound gateway seem silent too. It now moves a mocked clock, and asks for exactly two tries, where it had allowed nine.
