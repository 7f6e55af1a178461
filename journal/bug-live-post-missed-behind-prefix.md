# Behind a path prefix, the clients said that a live post was absent

**Found by** a tester of the clients.

**How it showed.** With nginx's `location /nw/ { proxy_pass http://gateway/; }`, `livePost("/bike-123")` gave nothing. An id that is a URL has the same fate.

**Cause.** Set up so, nginx decodes `%2F`, merges slashes and resolves dots. The gateway rightly answered 404, for another id. The clients checked the id of a success, but not that of a 404.

**Fix.** If an id has a part that such a proxy drops, the 404 counts only if it quotes the id that far. Otherwise the call fails, and names the proxy. The gateway now quotes the whole id there.
To compare all of it would have failed for long ids at gateways of 0.4.0, which cut them short, and for ids in which `token=` is masked.

**Test.** A case in `both-clients.txt`, which both clients run. It was seen to fail in JavaScript.

**Cost.** Such posts cannot be read through such a proxy. They never could.
