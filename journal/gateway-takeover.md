# A gateway that takes over, and one that returns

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
that stream alone. I left the bench as it was.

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
31 s. My own test had used 100 streams, just few enough to pass. Such watches now take no place. Readers that take nothing still do, until the
turnstile forgives them at 3,200 a second: behind 2,000 of them, a wider stream waited 31 s in simulated time.

The cure has its own price, which a second review found. A takeover while the copies are over half a second late is not paced at all, as before the turnstile.
And a watch that took no place still gives one back. Parking such watches outside the turnstile until they can be answered would mend both.
