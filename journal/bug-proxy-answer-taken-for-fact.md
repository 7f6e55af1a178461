# A proxy's 404 said that a live post was gone

**Found by** a tester of the clients, with an nginx that had no route. Java's `livePost` was empty.

**Cause.** It went by the status. JavaScript went by a `status` in the body, which is no better against a proxy that writes problem documents, or the gateway's own 404 for a wrong path. Nearby: a 200 with `{}` was a post or a result in Java, an empty 200 was no post in JavaScript, any 412 dated the next try, and `fetch` followed redirects.

**Fix.** An id is unknown only by the gateway's two sentences for that. A new field would be cleaner, but the clients must also work with gateways of 0.4.0. A success must have the id that was asked for and a position, or it is retried. No redirect is followed. A refusal of a batch that has no problem document leaves its writes in doubt, since the proxy may have passed them on; 401 and 413 come before that, and do not.

**What is left.** `call` can only ask for a JSON object. A proxy that writes problem documents counts as `fromGateway`, though never as `unknownId`.

**Cost.** JavaScript programs that reached a gateway through a redirect need its URL.

**Tests.** `both-clients.txt`. `LateWritersIT` and `KafkaSinkIT` fail if the gateway rewords its sentence for a post.
