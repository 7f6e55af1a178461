# A generic client that reconnected to the changes skipped matches

Suspected by a model that read the code, and then shown by the test below. An event-stream client comes back with the same URL and `Last-Event-ID`.
`/v1/changes` ignored the header, so without `after` it began at the present.

**Fix.** The header, or `?lastEventId=`, is the default of `after`. That alone would still skip matches: a `change` had its own position as its id, and the rest of its round was yet to come.
Its id is now the position that all groups have passed; see [bug-changes-slow-reader.md](bug-changes-slow-reader.md).

`after` wins over the header. Taking the later one would spare repeats, but a client might hold a `change`'s id from an earlier release, and `after` promises every match after it.

**Test.** `ChangesApiTest.aClientThatComesBackWithTheLastEventIdMissesNothing`.

**Cost.** A program that took a change's position from the `id:` line must take it from the data. The bench did.
