# Behind a proxy, one id with a slash stopped all later loads

**Found by** a tester of imports.

**How it showed.** Behind nginx with a prefix, the row `2027/014` was rejected. Once it had left the export, every load failed, and sold listings stayed live.

**Cause.** nginx decodes `%2F`, and the gateway had no such path. The ledger had the id, so each night's plan read it again.

**Fix.** A read of a post takes the rest of the path as its id. The clients already check that the answer names the id that they asked for.

**Test.** `EndpointTest`. The fix costs nothing.

**A tester of the fix** did the same with the id `https://x.example/7`. nginx also merges slashes and drops `..`, which no gateway can undo, so the client refused the answer, every night.
Both clients now name such an id in the query, which proxies leave alone. The tests are in `both-clients.txt`, and a case of `ListingsIT` that also reads `renewed_position`. It costs a second call at a gateway of 0.4.0.
