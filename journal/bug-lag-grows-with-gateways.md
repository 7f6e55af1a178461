# A lone writer's lag had no bound

**Found by** a model that compared `FairShareTest` with the tests of the throttle that fair shares replaced. That had kept any load within 15 s.

**How it showed.** Posts that cost 300 times their estimate settled 23 s behind through two gateways, and 0.8 s through one. A load that no bill showed peaked at 40 s. A grid of loads showed worse: several never settled at all.

**Causes.**

1. A gateway's budget is its use of the nodes, times the lag. Use was measured over 1.5 s. In a queue of 8 s, the gateways' writes lie in long runs, so each in turn saw the node work for it alone, and refilled the whole queue. That made the next runs longer.
2. While another gateway's run was matched, a gateway saw none of its own writes move, and took that for a fault.
3. The last resort went by the age of the oldest write. At four times the capacity, a queue whose head is 10 s old is 40 s long.
4. A request that had waited 4 s could go whole, as an overdraft or for idle nodes. With no bills everything is cheap and all nodes are idle.

**Fix.** Use is measured over the whole lag, and any movement of the feed ends a standstill. `FeedQueue` replaces the last resort. It divides the unmatched positions by the speed at which they go, which needs no price,
and is the same on every gateway. Each gateway's writes are capped at its present part of a 10 s queue, so the caps add up to 10 s with no talk between gateways. The ways round the budget obey that cap too.

Lag in seconds in `FairShareTest`'s pipeline: the worst of the first 80 s, and of the next 60. The matcher was always busy.

| load | gateways | before | now |
|---|--:|--:|--:|
| 800 a second of 5 ms | 2 | 18; 24 | 4.3; 1.5 |
| the same | 8 | 32; 37 | 4.5; 1.8 |
| the same, in no bill | 1 | 40; 14 | 10.1; 10.1 |
| the same, in no bill | 12 | 50; 52 | 10.2; 10.2 |
| 4,000 a second of 5 ms, on one group among idle ones | 1 | 72; 129 | 10.0; 10.0 |
| batches of 1,000 of 0.05 ms, in no bill | 8 | 72; 131 | 10.1; 10.1 |
| batches of 1,000 of 5 ms | 4 | 79; 83 | 12.3; 5.8 |
| the same | 8 | 79; 139 | **24.6**; 1.7 |

**Options not built.** A gateway could bill the time of the slowest group itself, since the matched position is a sample of where that group works. But a distant link would then look like a full node, and be throttled to nothing.
Dividing the limit by the number of gateways would punish a writer who uses only one.

**A wrong guess.** I first timed the feed only while it had a queue. When the queue emptied for a moment, the speed was forgotten, and sixteen waiting batches went in whole: 80 s. The speed of a feed with no queue is only a lower bound, but it is enough to limit those.

**Tests.** `FairShareTest`: the two former known bugs, `noLoadIsEverFifteenSecondsBehind` and the two cases after it. `aLongStallRefusesNobodyWhoNeedsUnderHalfTheTime` guards the other side. The old rule failed that too, by refusing 340,000 posts after a stall of 70 s.

**Cost.** A lone writer whose load falls on one group is refused once that group has 10 s of work, where it was refused only when the group was 10 s late.

**Left.** The last row. Each gateway trusts a new caller with an estimate of 10 ms before anything is known, which for such posts is 3 s. To divide that among gateways would add round trips to every occasional batch.
Two long stalls within one catch-up still refuse posts, about half as many as before.
