# `up` failed with a certificate or a heap of the user's choice

**Found by** models testing the operator's tools.

| setting | how it showed | cause | fix |
|---|---|---|---|
| An API certificate from another authority | `up` never said `ready` | Its health check trusted only `ca.crt` | It trusts exactly the certificate in `api.crt` |
| `-Xmx` under 256m | No node started | `up` gave each `-Xms256m` | It leaves that out when its own heap, which has the same options, is no larger |

Adding `api.crt` to the trusted certificates would not do, since a public certificate does not name 127.0.0.1. Netty's trust by fingerprint was tried, and failed for the same reason: the JDK adds its check
of the name to it.

**Test.** `UpIT`. The tests' clusters had hidden the second bug by passing an `-Xms` of their own.

**Cost.** The Java client's builder has one more method, `tls`.
