# A gateway that takes over, and one that returns

The delivery that this describes was replaced by [cuts and credit](delivery-cuts-and-credit.md).

## The problem

On slow machines, the loss of one of two gateways held the other's open streams for up to 9 s, and its return for up to 4 s
([gateway-warm-up.md](gateway-warm-up.md)). I had guessed that first results crowd out changes. That was one cause of five.

## Method

```sh
bin/lose-gateway DIR 4 0-1 2-3 4-15
```

Each gateway shares two cores with a matcher, which is half of what they have on six machines. The load is 20,000 posts a second on a million
subscriptions. These runs had 30 s between cuts, and mostly ran two at a time on a shared host. Its speed drifts, so only runs side by side compare well.
A figure `a/b` is the worst freshness on streams that kept their connection, and the slowest acknowledgement, in ms. About 700 ms of each
acknowledgement at a cut is the bench's wait for the silent gateway.

The old build gave up to 8,547/1,454 at a cut and 7,874/6,559 at a return, so the fault did not need six machines.

## What the profiles showed

CPU time by thread, second by second, told more than the stacks did. For 40 s after a restart the optimising compilers of the gateway and its neighbour took
half of the two cores, and the gateway's one loop got a tenth.

1. **The JDK's AES-GCM is plain Java until that compiler reaches it.** With the first compiler only, it was 60% of the loop. Matchers had no warm-up for it.
2. **Every stream started at once.** 25 MB of results waited in the heap, the collector took up to 0.47 of a core, and an open stream queued behind 500 others.
3. **The compiler did 22 to 26 s of work for each gateway**, much of it on a few huge methods, compiled five or six times each.
4. **The HTTP loops were half interpreted for 3 s** after a return. A client opens a connection for each late call, so they made more work for themselves.
5. **The accepting loop takes 16 connections a turn**, and had other work. Connections rose by only 500 to 1,000 a second, and writes that needed one waited.

## Options

| option | cuts | returns | verdict |
|---|---|---|---|
| The first compiler only, with the JDK's cipher | up to 26,248/1,881 | | It exposed cause 1. |
| BoringSSL on the links | up to 3,824/934 | up to 4,541/3,641 | **Kept.** `CipherWarmUp` went. |
| The first compiler only, with BoringSSL | up to 4,590/1,305 | up to 1,707/1,134 | No: a warm gateway used 48% more processor time. |
| A turnstile for first results, and fewer batches meanwhile | up to 1,696/835 | up to 7,648/5,935 | **Kept.** |
| Compiler threads at niceness 7 to 19, in seven runs | 734 to 7,617 | 1,209 to 6,081 | No. Its first run with the turnstile looked like a cure, and no later one did. The gateways used a fifth more time. |
| Less inlining | up to 1,415/954, beside 1,703/1,012 | up to 2,738/2,209, beside 4,625/3,898 | **Kept.** The compiler's work fell from 23 s to 9. |
| A rehearsal of 400 connections before listening | no change | acknowledgements 453 to 935, beside 2,401 to 4,092 | **Kept.** On a slower host later it gave up to 1,902. |
| A heap of 2 GiB from the start | up to 1,598/1,093, beside 1,576/980 | up to 1,696/1,177, beside 2,066/1,300 | No clear gain, here or on six machines. |
| A thread for accepting | within the noise | within the noise | **Kept**, on the evidence below. |

Two cuts of one local run held streams for 11 s with writes unharmed. Reads of some groups waited too, so the second matcher was probably cut before the first
had its copies back. The script now leaves 43 s.

## On six machines

Three runs on one set of slow machines, with eight power cuts each, 43 s apart. The watches that move grow from about 35,000 to over 100,000 in a run.

| build | cuts | returns | report |
|---|---|---|---|
| the old one, twice in the first run | 8,496/1,304, 7,641/1,476 | 6,501/3,688, 6,449/2,980 | `gateway-loss-5` |
| BoringSSL, the turnstile, less inlining and the rehearsal | 785/697, 1,300/860, 1,646/1,102, 1,646/1,153, 1,242/702, 2,992/2,108 | up to 1,092/602 | the same |
| and the accepting thread | up to 1,436/912 in seven; 1,908/1,206 in the last | up to 565/416 | `gateway-loss-6` |
| and a tighter turnstile, with wide watches parsed off the loops | up to 1,859/833 in seven; 2,062/754 in one | up to 582/656 | `gateway-loss-7` |

The 2,062 is two waits of subscriptions whose stream was on the lost gateway. A stream opened after the post showed them first, and the bench classes a wait by
that stream alone. It now counts such a wait as reconnected if the earlier stream was cut off throughout. Merged again, a later run's 2,023 ms at a frozen gateway went,
and its 2,107 ms at a power cut stayed. My first rule excused any wait that overlapped a break, and a review showed that a break of 10 ms could hide 8 s. My second asked only that it be cut off at the end, and the next review found the same.

After the second row I suspected first results again, and then lost SYNs. The spikes came before the first results, and the kernel had dropped no connection.

## What it costs

Three alternating runs of each build on a quiet machine, with a surge of 300,000 at 60,000 posts a second:

| | before | after |
|---|--:|--:|
| freshness in the surge, p99, ms | 795, 833, 801 | 852, 874, 846 |
| max, ms | 1,004, 988, 1,017 | 1,168, 1,098, 1,032 |
| CPU seconds, all nodes | 339, 341, 340 | 355, 356, 335 |
| those of the routers | 35, 35, 35 | 41, 41, 39 |
| `bench routing`, posts a second, nine rounds | 120,000 to 145,000 | 95,000 to 136,000 |
| `bench engine` at a million, posts a second | 202,000, 252,000, 228,000 | 238,000, 253,000, 249,000 |

**Routers lose about 15% to the inlining limits.** The launcher does not know a node's role, so they get them too. Forcing the router's own methods inline was
tried only on a busy host, and told nothing. A start takes 2 to 5 s longer.

## A fault that the turnstile brought

At first every started watch took a place. A review showed that 2,000 streams at a future position, or on a group with no copy, then held up a wider stream for
31 s. My own test had used 100 streams, just few enough to pass. Such watches were then made to take no place. Readers that took nothing still did, until the
turnstile forgave them at 3,200 a second: behind 2,000 of them, a wider stream waited 31 s in simulated time.

The cure had its own price, which a second review found. A takeover while the copies were over half a second late was not paced at all, as before the turnstile.
And a watch that took no place still gave one back.

## A place for each watch

The exemptions and the forgiveness gave way to one rule: a watch holds a place only while the gateway can work on its first result
. I then took out one part at a time, in simulated time, with the rig of `StalledReadersTest` and `TakeoverTest`.

- **stalled**: the wait of a stream of 500 in the middle of 10,000 readers of 90 watches that stop after five events.
- **brief**: the most first results on their way in a takeover of 2,000 streams of 50, whose sinks take 20 events every 45 ms.
- **slow**: the wait of a stream of 500 that comes after 10,000 readers of 50 that take eight events every 15 ms.
- **far**: the time to open 2,000 streams of 50 over a round trip of 50 ms.
- **surge**: the last result after 3 s of 30,000 new subscriptions a second, on matchers that are 900 ms behind and hear a request after 100 ms.

| option | stalled, ms | brief | slow, ms | far, ms | surge, ms |
|---|--:|--:|--:|--:|--:|
| the old turnstile | over 40,000 | 4,680 | 3,020 | 1,550 | 1,080 |
| a first design, which waits 100 ms for a reader | 450 | 1,116 | 20 | 1,500 | 910 |
| the same, but it never waits for a reader | 360 | **8,856** | 20 | 1,500 | 910 |
| it always waits | **19,400** | 1,116 | 20 | 1,500 | 910 |
| no lane for the newest stream | 450 | 1,116 | **8,460** | 1,500 | 910 |
| 1,024 places and never more | 640 | 1,116 | 20 | **4,920** | 910 |
| new subscriptions wait for their copy and take places too | 450 | 1,116 | 20 | 1,500 | **1,140** |
| a stream may take 256 places at first, not 32 | **810**, with 900,500 watches started in place of 320,500 | 1,170 | 10 | 1,470 | 910 |
| **kept:** it waits 50 ms, and the places also grow behind slow readers | 380 | 3,624 | 10 | 1,500 | 910 |

The first design paced best, but readers that took their results just within its wait held every place: those of **slow** needed 8.6 s to open, against the old 3.1.
They cannot be told from a takeover, so I gave up some pacing, though it is still tighter than the old. They now need 1.7 s, and 10,000 readers at the worst speed that I found, 11 events every 15 ms,
hold a stream in their middle for 2.4 s. With 2,000 readers of 50, no speed held it over 0.7 s.

A takeover of 100,000 watches on copies 700 ms behind had all 100,000 on their way at once, and now has 2,104. It takes 1.4 s in place of 0.7.

### With real sockets

`bin/nearwatch up --matchers 2 --gateways 1` with heaps of 4 GiB, and a script for the readers, all on four cores of a shared AMD EPYC. A stalled reader has a receive buffer of 4 KiB and never reads.
The new stream has 500 watches, and is opened after the crowd. The open stream's wait counts from a post's acknowledgement.

| crowd | build | the new stream, ms | the open stream, ms | polls not `healthy` | unsent, MiB |
|---|---|--:|--:|--:|--:|
| 2,000 stalled readers of 50 results of 5 KB | old | 18,546 | 206 | 169 of 218 | 258 |
| | new, twice | 506, 595 | 199, 81 | 0 of 91 | 189 |
| the same, with results of 300 KB | old | 6,334 | | 50 of 103 | 4,713 |
| | new | 628 | 289 | 0 of 46 | 809 |
| 10,000 stalled readers of 50 results of 5 KB | old | 26,940 | 284 | 248 of 294 | 262 |
| | new | 3,063 | 256 | 6 of 38 | 255 |
| 2,000 that never read 400 small results | old | 5,583 | | 12 of 48 | 2 |
| | new | 3,077 | 323 | 23 of 44 | 0 |

**The last two crowds still miss 2 s.** All but 40 ms of the new stream's wait passed before its response began, while the gateway was still taking in the crowd's requests.
Beside the 10,000, a post's acknowledgement took up to 2.4 s, against 0.8 s in the old build, which sent their first results far more slowly.

A crowd of 2,000 that reads was all open after 2.3, 1.4 and 1.4 s, beside 2.3, 1.0 and 1.1 s in the old build. Four earlier pairs were level.

### A takeover and a surge, before and after

Three alternating runs on 32 cores, each with `bin/lose-gateway DIR 2 0-1 2-3 4-15` and, beside it, a surge of 300,000 at 60,000 posts a second. Figures are in ms.

| | before | after |
|---|--:|--:|
| open streams at the two cuts | 772, 723; 991, 731 | 1,119, 724; 1,422, 737 |
| slowest acknowledgement at a cut | 706; 716 | 713; 689 |
| the surge, p99 and max | 1,032, 1,622; 1,084, 2,051 | 1,576, 2,099; 893, 1,429 |
| the first pair, when the host withheld 516 and 213 processor seconds: open streams at a cut | 4,792 | 3,202 |

In that first pair both builds fell a minute behind the surge's load, and failed the bench's gate. I kept no record of which checks failed. The same load on four cores fails only `accepts` and `completes`, with no wrong result.
The first cut may cost open streams 0.4 s more than it did; the rest is within the noise.

### Wrong guesses

- **That the forgiveness was only for stalled readers.** A forgiven watch gave its place back a second time, so the places grew by 3,200 a second in every takeover. That hid the round trip,
  and a strict count took three times as long in **far**. The growth is now deliberate, has a limit, and stops when the gateway is the slow part.
- **That it is enough to give a place back when the reader stalls.** A stalled reader looks like any other until it has been sent something, so a crowd always costs a look at each.
  Only an order that does not depend on the crowd bounds the wait, which is the newest stream's lane.
- **That a reader that never reads is a stalled one.** Its socket takes about 100 KB first. 2,000 readers of 400 small results swallowed all 800,000, and are a mass reconnect to any design.

## Single writes that wait a second

On six machines with all of the above (`six-machines-9`), two cuts gave 1,218/1,092 and **2,649/2,376**. The second is worse than any of the thirteen before, which reached 2,213/1,302.
That run had one load machine in place of four, as well as the new turnstile, so it does not say which is to blame.

The survivor was not full: it used under two of its four cores, and its loop 0.4. The slow writes stood alone. In the second cut eleven batches of posts, of 400 in those four seconds, took
1,042, 1,199, 1,217, 1,218, 1,236, 1,245, 1,246, 1,250, 1,438, 1,738 and 2,376 ms, among others that mostly took 70 to 370. TCP sends a lost SYN again after 1 s, and other lost packets after 0.2 s, and
the bench opens a connection for each write that finds none idle. So I think that packets were lost in the burst of 1,300 connections, on a network that is tunnelled through the machines' own cores.
I kept no counters of retransmissions, which would settle it. On loopback, the same turnstile's slowest acknowledgement at a cut was 713 ms.

I also guessed that writes queued behind the bench's one thread for handshakes. In a local cut that thread did no work at all.

## A gateway that freezes

It resets nothing, so the shipped clients waited out their time-outs: 8 s for a stream, and 10 s for a call.

| option | verdict |
|---|---|
| Shorter time-outs | A gateway may rightly hold a write for 5 s, and a stream may rest for 4 |
| Heartbeats on streams every 200 ms | A write to a socket is most of what a stream costs: 20,000 streams would need 100,000 more a second, all the time. It does nothing for calls |
| Ask while it is silent, and compare with another gateway (chosen) | It costs nothing while answers come, and a client with one URL never asks |

By its constants the Java client now leaves after 1 to 1.25 s. That was not timed on a cluster. A late try of a write is as safe as after a time-out.
The JavaScript client is as it was: a page has six connections to a site, so a probe could queue behind its own streams, and a million idle pages would all probe.
The bench has its own client, whose 0.6 and 1.5 s are unchanged, so its figure for a frozen gateway is too.
