# A crowd of TLS handshakes at one gateway

## The problem

When a gateway is lost, all its clients reconnect to the others, with no session that they could resume. On
[six machines](large-runs.md#six-machines) that was the one fault still over the limits: open streams were 2.4 s behind, and
the checker's own connections waited 20 and 28 s. The JDK's handshakes ran on the event loops that carry the open connections.
Those runs could not tell the gateway's part from the load generator's, so this measures a gateway alone.

## Method

```sh
bin/storm DIR 30-31 16-29                    # "as they come"
bin/storm DIR 30-31 16-29 --connect-first    # "together"
```

Each run has a fresh cluster with P-256 keys, on loopback, on a shared 32-core AMD EPYC virtual machine. The gateway has two
cores, hence one event loop and one handshake thread, and a heap of 2 GiB. A hundred open connections post about 200 times a
second to a hundred open streams. After 15 s, 10,000 watchers each connect, do a full handshake and open one stream.

- **As they come:** each begins its handshake as soon as TCP has connected. The kernel's accept queue of 4,096 overflows, so
  some connect only on a retry, the last after 1.5 to 5.5 s. That counts in their time.
- **Together:** all connect first. Then the clock starts, and all handshakes begin within about 0.3 s. This is the hard case,
  since no queue in the kernel holds the crowd back.

The first row below is `3c2911c` and the last is `abea7af`. The others are `abea7af` with one line changed: `SslProvider.JDK` in
`ApiTls.providerFor`, or no executor in `HttpFront.accept`. They took turns, three times.

## Options

The wait is the worst from sending a post to its result on an open stream. The worst acknowledgement was at most 34 ms shorter.
Before the storm the wait was 43 to 61 ms, and the client's own loop was never more than 49 ms late.

| | as they come: wait, ms | last first result, s | together: wait, ms | last first result, s |
|---|--:|--:|--:|--:|
| JDK, on the loop | 92, 97, 102 | 7.9, 7.8, 7.7 | 4,941, 4,774, 4,740 | 6.6, 6.3, 6.2 |
| JDK, on a thread apart | 198, 146, 264 | 8.0, 6.1, 7.0 | 333, 268, 279 | 6.5, 6.3, 6.6 |
| BoringSSL, on the loop | 94, 81, 107 | 3.3, 3.4, 3.4 | 2,187, 1,756, 2,124 | 3.4, 2.7, 3.1 |
| **BoringSSL, on a thread apart** | 172, 96, 177 | 3.3, 2.8, 2.9 | 343, 669, 919 | 2.2, 2.1, 2.3 |

No attempt to connect failed, and no stream was lost. Eleven trial runs, made while the client was being written, were alike, but
for a wait of 562 ms in the second row and one of 209 ms in the last, both as they come.

## Why both

BoringSSL shortens the storm, to between a third and a half. The thread apart removes the stall of 2 to 5 s when handshakes begin
together. Neither does the other's job.

The thread has a price. When clients come through the accept queue, the old gateway did not stall at all, and today's makes open
connections wait up to twice as long. The likely reason is that a loop busy with handshakes accepts slowly, which leaves the
crowd in the kernel.

The message of `74ed80d` gives waits of 3.2 s before and 0.2 s after, and a storm of 20 s halved. Those came from an earlier
measurement whose program and output were not kept. These runs confirm the direction, but not those figures.

## What is left

- Handshakes that begin together still hold up open connections for up to 0.9 s, which is longer than with the JDK on a thread
  apart. My guess is that faster handshakes hand the loop more new streams in one turn. I did not profile it, or try a limit on
  the handshakes in progress.
- Larger crowds, more loops and RSA keys were not measured. A crowd several times larger would meet the 10 s limit on a handshake.
  [The loss of a gateway on six machines](large-runs.md#the-gateways-loss-again) came within the limits on fast machines, but [not on slow ones](gateway-warm-up.md).
