# A generic client that reconnected to the changes skipped matches

Suspected by a model that read the code, and then shown by the test below. An event-stream client comes back with the same URL and `Last-Event-ID`.
`/v1/changes` ignored the header, so without `after` it began at the present.

**Fix.** The header, or `?lastEventId=`, is the default of `after`. That alone would still skip matches: a `change` had its own position as its id, and the rest of its round was yet to come.
Its id is now the position that all groups have passed; see [bug-changes-slow-reader.md](bug-changes-slow-reader.md).

At first `after` won over the header, for fear of a `change`'s id from an earlier release. But an `EventSource` keeps its first URL, so one opened with `after=0` got everything again at each reconnect,
and a slow one that was cut off now and then never got to the end. The header now wins. The old ids are a matter for the upgrade, which has a step for them.

The limit on streams gave 503, which tells a load balancer that the gateway is ill. It gives 429 now, like the other limits (`ChangeStreamTest`).

**Test.** `ChangesApiTest.aClientThatComesBackWithTheLastEventIdMissesNothing`.

**Cost.** A program that took a change's position from the `id:` line must take it from the data. The bench did.
