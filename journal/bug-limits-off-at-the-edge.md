# Three limits were not what the manual says

**Found by** testers of the API and of the commands. Each test failed before its fix.

| How it showed | Cause | Test |
|---|---|---|
| `status --wait --timeout 3` took 21 s with no gateway | One call was retried for the client's whole patience. It is now cut to the time-out, though a silent gateway still takes its 10 s | `StatusCommandTest` |
| A URL of 4,096 bytes got 414 | Netty's limit counts the method and the version too | `ProtocolTest` |
| An `expires_at` with the offset `+23:00` got 400 | `ZoneOffset` ends at 18 hours, and RFC 3339 does not | `OptionalFieldsTest` |

A body of 300,000 empty gzip members was said to get no answer. It gets one within seconds, since each member takes a turn of the event loop. That was left as it is.
