# What sleeping and the store's index did to the whole market

**Question.** [Sleeping](sleeping-subscriptions.md) was computed to halve the cores, and [the new postings](postings-with-places.md) and [standing surveys](surge-door.md) to take the store out of the surge. Does `market` pass with them?

**No.** It is on time until the surge, and the door's wait is about halved. The CPU has hardly moved.

**Method.** `bench --shape market --stock-rate 85000 --settle 10 --measure 30 --surge-at 22 --seed 31`, on an idle virtual machine with 32 AMD EPYC cores. The first two columns are three runs each, in turn.
The others are single runs with async-profiler in every node, each on another machine, so only large differences count. The profiler seems to add about a tenth to the CPU: compare the second and third columns.
The last also had a larger young generation in gateways, which is not in the product.

| waits in ms | 0.5.0 | a40bc592 | awake, profiled | asleep | asleep, postings, surveys, brief steps |
|---|--:|--:|--:|--:|--:|
| The door, p99 | 21,398; 19,807; 32,408 | 24,107; 24,773; 25,332 | 22,546 | 10,853 | 14,211 |
| Freshness, p99 | 6,230; 5,028; 9,860 | 6,735; 7,880; 5,045 | 3,953 | 1,865 | 3,371 |
| Refusals | 717; 522; 2,585 | 784; 2,487; 743 | 586 | 242 | 359 |
| CPU seconds | 602; 628; 581 | 643; 597; 613 | 688 | 611 | 628 |
| of matchers | 273; 298; 273 | 303; 278; 282 | 319 | 241 | 270 |
| of store nodes | | | 153 | 165 | 134 |
| of gateways | 127; 123; 111 | 125; 116; 120 | 140 | 139 | 156 |
| Matchers' lag before the surge | | | 515 to 644 | 41 to 70 | 38 to 67 |
| Seconds for which the host kept the cores waiting | 39; 5; 19 | 9; 9; 3 | 105 | 3 | 42 |

A run that keeps newcomers out does less of the surge's work inside the measured 30 s. So CPU seconds flatter the columns on the left.

## Wrong guesses

- **That the stock was not the matchers' cost**, since [a fifth of it cost as much](speed-first-trials.md). Matching took 3.5 cores before the surge, and takes 0.5 to 0.6 with the unwatched asleep.
- **That the matchers would then be nearly idle.** They still take 6 cores before the surge. Their compilers take 1.2 or more, and threads that read bodies 1. The loops spend 3.8 to 4.1, mostly on what surrounds the engine:
  taking in ticks, reviewing refills, answering gateways, and finding bodies.
- **That the fills were the last thing that shut the door.** In the last run the valve on fills stayed open. In the surge's first seconds the matchers went from 6 cores to 14.6, the machine had 3.5 idle, and they fell 430 ms behind.
  The valve on newcomers then shut, and opened again at 5,000 and 11,000 a second on one gateway, where 30,000 were offered to the two.

## What is left, by its cores before the surge

| role | cores | the largest parts |
|---|--:|---|
| Matchers | 6.3 | see above |
| Gateways | 4.2 | writing to sockets 0.85, for about as many `progress` events as results; parsing 0.55 |
| Store nodes | 3.5 | applying the feed 1.1, merges 0.9, and questions, most of them reads of sleepers |
| Log | 1.4 | |
| Routers | 0.6 | |

Half of 0.5.0's CPU is 10 cores through the surge, and the steady load alone takes 16. No one part would close that gap.
