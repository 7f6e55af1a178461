# `forward` repeated alerts that had been taken, and kept a place that was refused

**Found by** a tester of the connectors, with the answers that web frameworks really give.

| How it showed | Cause | Fix |
|---|---|---|
| A 200 whose body came late or was cut counted as no answer. The batch came again for ever, and held up all later alerts | The status was read only once the body had ended | The body's handler notes it when the headers come |
| So did a 204 with a length, as Django sends | The JDK's client fails that before it calls any handler (`MultiExchange`) | That one failure counts as a 204. A test pins the JDK's words |
| After `Retry-After: 20`, six requests came in 13 s | No header was read | It waits as asked, up to ten minutes |
| A mistyped `--after` was saved, and the right one then ignored | The place was saved each second, also before a gateway had taken it | Nothing is saved until a stream has begun, and it says when a state overrides `--after` |
| A wrong `--webhook` or `--part` exited with 1, so systemd tried again for ever | They were no `ParameterException` | They exit with 2 |
| A host with an underscore was "no URL" | `java.net.URI` gives it no host, and the JDK's client refuses it | The message names the underscore, in the Java client too |

**Options that lost.** `HttpURLConnection` takes such a 204 and such hosts, but cannot time out while it sends. Going on at the status, without waiting for the body, would let a slow webhook have any number of open requests.

**One more, from reading.** With `--state` and its output in a file, it synced its place and not the output. A power cut could then lose printed alerts. It now syncs that file after each batch. That was not shown by a power cut.
A tester of that fix then let a full disk cut a line, and the repeated event was glued to the stump. It now ends such a line first.

**Tests.** `RecipientsTest` and `ForwardTest`.
