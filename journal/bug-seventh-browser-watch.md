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
