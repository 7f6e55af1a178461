# Three small mismatches between the API and its manual

**Found by** testers who held the API to its manual.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A page of another origin could not follow `/v1/feed` | CORS did not expose `Nearwatch-After` | It does, and `Nearwatch-Time` too | `ProtocolTest.aPageOfAnotherOriginMayReadWhereTheFeedGoesOn` |
| `{"min": null}` came back as `{}`, which the schema forbade | The schema wanted one member, but let that be null | The schema allows a range with no ends. To refuse it would break search forms whose fields are blank, and stored subscriptions have it | `OpenApiTest` |
| Others could not compute a distance to the same bit | The manual did not say how degrees become radians | It gives the expression | None |

A fourth lead was only read, and looks sound. An id with over 1 MiB of live posts gets 503 from `Editor`, but the store
sweeps all but the newest, a MiB at a time, and the withdrawal then passes.
