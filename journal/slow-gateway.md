# Leaving a slow gateway

**Problem.** On [300 matchers](300-matchers-0.6.md) a host starved one gateway of nine, in two runs of two. It still took its ninth of the posts, and a post that enters late is late for every watcher.
It answered, so nothing left it. The load generator took the gateways in turn, and the Java client left only one that answered nothing.

**Choice.** Gateways are compared by how long they take to answer `/readyz`, which passes the link, a thread that serves connections and the node's loop, but not the log or the door.
`GatewayWaits` has the rule, for the Java client and `bench` alike:

| A gateway whose wait is over three times the median's, and | loses |
|---|---|
| 50 ms more, twice in 3 s or just now | new calls and new streams |
| 500 ms more, twice | its open streams, which resume elsewhere |

A call that is under way stays where it is, and a client sends one batch at a time. So a move puts no write in doubt, and order, fences and retry keys are as they were.
The client asks only while a call or a stream has been silent for 250 ms. `bench` asks ten times a second, as it already did.

For load balancers, a gateway times its own threads, and fails `/readyz` once it has been slow for 2 s while most others say that they are quick (`OwnDelay`).

## Measured

Three gateways, two matchers and the load generator had four busy cores. One gateway was stopped and continued by signals through the measured 20 s, since a host withholds cores in the same way. Each column is one run of:

```sh
bench --matchers 2 --routers 1 --gateways 3 --subscriptions 30000 --load-rate 5000 --load-post-rate 2000 --post-rate 8000 --churn 200 --reads 200 \
  --watched 6000 --connections 150 --progress-ms 500 --hotspot-seconds 0 --settle 20 --measure 20 --seed 5
```

| ms | before; it runs 3 ms in 100 | before, again | after | after; it runs 3 ms in 300 |
|---|--:|--:|--:|--:|
| Freshness p50; p99; max | 549; 8,512; 13,310 | 128; 10,151; 14,828 | 21; **453**; 1,014 | 79; 4,876; 7,232 |
| Acknowledgement p99 | 7,395 | 6,979 | 67 | 5,037 |
| Read p99 | 8,126 | 7,844 | 260 | 280 |
| Refusals | 9 | 13 | 0 | 76 |
| Streams that moved | 0 | 0 | 0 | 57 |
| The gate | failed | failed | **passed** | failed |

The first run shared its cores with a build. No result was wrong. In the third, the gateway kept up with its streams once it had no writes, and its `/readyz` said that it was slow.

**What is left** is the last column. A gateway with a hundredth of its time is as good as down, and loses the log. The writes that it had taken before it was noticed waited up to 8 s, and some got 503.
Without `--faults`, `bench` gives up no call, since that counts as a refusal. The Java client does, after about a second. The JavaScript and Python clients still leave only a gateway that fails.

## Options

| Option | Verdict |
|---|---|
| Go by the writes' own waits | They are mostly the log's and the door's. A flood that is held at one door would hop from gateway to gateway, and get each one's overdraft |
| The gateway with the fewest calls under way | It needs no probe, but keeps sending the slow one a few writes, each of which sets the maximum. A client with one batch at a time has nothing to compare |
| Only `/readyz`'s verdict | It takes 3 s, since the others' figures are a second old and they may be slow too. The gate allows 2 |
| The gateway refuses writes, or ends its streams | Every client would move, but each move is a refusal, and a client with one address has nowhere to go |
| A peak that fades, in place of the second longest wait | One pause of the collector would send all load to the other of two gateways for seconds |

Only the chosen one was built.

## Wrong guesses

- **That `bench` used the Java client.** It has its own, for an open loop. They now share the rule and nothing else.
- **That 2 s of slowness could be read off the clock.** After one pause of 10 s, the only sample was slow and 10 s had passed, so a gateway that was well again stood aside. `OwnDelayTest` found it. A review now counts for 0.5 s at most.

`loop_delay` could not serve as the figure. It counts from when its timer ran, and a process that is held back runs its timer late and the task at once.

**Tests.** `GatewayWaitsTest`, `LookoutTest`, `OwnDelayTest` and `SlowGatewayTest`.

## At full size, with a host that withheld 70%

In one run of `market` on 5ee70015, a host took more and more of one gateway's three cores during the surge. That gateway of six had 3,900 streams and 220,000 watches. The run's one late spell was this.

| Seconds | Cores withheld | Its writes a second | Everyone's longest write; change, ms |
|---|--:|--:|--:|
| 110 to 112 | 1.3 | 16,000 | 323; 425 |
| 112 to 114 | 1.7 | 10,000 | 850; 1,031 |
| 114 to 118 | 2.1 to 2.2 | 600 | 850; **3,539** |
| 118 to 122 | 1.8 to 1.9 | 0 | 259; 1,457 |

**So writers do leave a slow gateway at this size, and half its cores cost a second.** What was late was its own streams, once it had less than they alone need. Only 642 of them moved, and those waited up to 2.1 s.

Two things stand in the way, and neither is mended:

- **`/readyz` does not show how late results are.** The gateway's own delay was 157 ms at worst, while it said that its results might be 2 s behind. So few clients saw two answers of 500 ms. But a move takes about a second too, so even a prompt one would leave no margin.
- **Its [linger](gateway-linger.md) stayed at 30 ms.** `LoopLoad` adds a thread's processor time and its wait for a processor, and Linux counts withheld time as neither. A thread that spun for 3.0 s here had 1.37 s of the first and 0.03 of the second, with 1.63 withheld.
  So a starved loop seems half idle. Its busy time should be taken by the clock. A linger of 300 ms would save about a third of its writes (computed). That was not built, since it would also lengthen the linger wherever a host withholds a little, and needs timing on both kinds of machine.

**A gateway that is lost** cost changes 2.6 s at full size. Of that, 1.5 to 2.1 s were the load generator's own wait before it moved a stream. The Java client moves one after 1 s, and now the load generator does. That changes the measurement, and not the product.
