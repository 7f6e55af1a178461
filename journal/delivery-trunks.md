# One link to each matcher

## The problem

On 300 matchers a gateway's machine was full. Its four threads had 1,200 links, which brought 23,000 segments a second and caused 20,000 acknowledgements, against 12,000 each way for its clients.
With no watcher at all it used a core, and its tunnels 1.4 more. A matcher spent 27% of its time in `flush`, on 560 frames a second.

I had [chosen a link for each thread](delivery-cuts-and-credit.md#decisions) because handing a frame over costs about what a `read` does. That left out the sender, the acknowledgement and the network.

## Options

The rates are calculated for one gateway and one matcher at full load, where a thread's link has about 16 results a second.

| option | packets a second | verdict |
|---|--:|---|
| A link for each thread | 76 | This is what it did. |
| Quiet links that have no watches | 76 | It helps only a gateway that nobody uses, since at full load every thread has watches on every matcher. |
| Bare positions only every 100 ms | 55 | An overtaken result would wait that long. |
| One client for the gateway, which decodes frames and deals out results | 25 | It brings back one thread that every event passes through. |
| **One link, with a channel for each thread** | 25 | Chosen. Requests, credit and the choice of copies stay with each thread, and the node's loop only decrypts and hands over. |

## Choices within it

- **The channels' frames must leave together**, or sharing a link saves nothing. When a packet is leaving, the other channels add what has waited half its time, so they fall into step. `TrunkTest` counts the packets.
- **Closing a channel closes the trunk.** Each thread gives up on a silent matcher at its own time. If the trunk lived while any channel did, they would go on dialling into a dead link.
- **A channel has its thread's number.** I first numbered them in the order of dialling, and the fuzzer's recordings then did not fit their replays.

## The price

A long stall of the node's loop now holds up streams too. That loop also does more: 0.10 cores against 0.08 in the steady run of [the linger](gateway-linger.md#measured), which has only four matchers.
The gain on 300 matchers had not been measured when this was written.
