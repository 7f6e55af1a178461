# A browser's seventh watch never starts (open)

**Found by** a model testing the clients, in Chromium. Six watches also block every other call to that gateway.

**Cause.** A gateway speaks only HTTP/1.1, for which a browser opens six connections to a host, and a read token covers one subscription.

**Not fixed.** It takes HTTP/2 in the gateway, or read tokens for `/v1/watch`, and neither was tried. The manual names the limit, and a proxy with HTTP/2 as the way
round it; that was not run.

**Test.** `awkward.test.js`, "a page has seven watches", marked todo.
