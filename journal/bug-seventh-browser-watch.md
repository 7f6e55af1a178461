# A browser's seventh watch never started

**Found by** a model testing the clients, in Chromium. Six watches also block every other call to that gateway.

**Cause.** A gateway speaks only HTTP/1.1, for which a browser opens six connections to a host, and a read token covers one subscription.

**Fix.** In a browser, four watches keep their streams, counted over all tabs by the browser's locks. Any other takes turns: it connects, reads up to its first `progress`, and
leaves for half a second. A turn asks for the present position, since a gateway that is cut off would otherwise confirm an old one for ever.

| not built | why |
|---|---|
| HTTP/2 in the gateway | Browsers speak it only over TLS, and a default nginx would still speak HTTP/1.1 to them |
| One stream for all of a client's watches | Read tokens cover one subscription each, and tabs do not share a client |

**Test.** `awkward.test.js`, "two tabs have seven watches each, and still make calls".

**Cost.** From the fifth on, a watch is up to half a second later, and makes two requests a second. While a fault holds up two such watches, they take the spare connections, and
calls wait. A page that uses `EventSource` itself still has the browser's limit.
