# Room: when to refuse subscribes

## The problem

Three matchers with 256 MiB of heap each were sent subscribes at 25,000 a second. After 908,000 had been acknowledged one ran
out of heap. The planner keeps matchers equally full, so they die together, and a restart replays the same subscribes. Nothing
refused anything: the planner had a notion of room (half the heap), but used it only to choose among matchers, and repair would
fill one to 1.2 times that.

## What a matcher needs

The release, two matchers of 2 GiB, `bench --subscriptions 1000000 --post-rate 15000`, on a busy 32-core machine. Live heap is
from `jcmd GC.class_histogram`, less the collector's filler, in MB; samples are 45 s apart.

| engines | bodies, millions | live heap | disk | of which checkpoints | the router's live heap, with its 67 MB ring |
|--:|--:|--:|--:|--:|--:|
| 316 | 1.7 | 416 | 351 | 168 | 127 |
| 319 | 3.3 | 411 | 589 | 189 | 130 |
| 326 | 4.8 | 448 | 822 | 193 | 131 |

So beside engines and 13 bytes a body there are 50 to 80 MB of buffers and lists. Disk goes on growing long after admission, at
about 130 bytes a body. At full size a matcher had been seen with 14 million bodies for 31 million places in results, and up to 2.9 GB of disk.

A matcher therefore counts its engines, 4 bytes for each place in a result, 128 for each watch, and a body for every two places or
the bodies that it has, whichever is more. That is about 425 bytes of heap and 1,030 of disk for a subscription whose engine takes 303.
Its room is 85% of the heap less 128 MiB, and 80% of the disk. By that arithmetic, not by a run:

| cluster, 40 million subscriptions in two copies | heap needed after a loss, of what is admitted | disk |
|---|--:|--:|
| 30 matchers, 2.6 GiB of heap and 8 GiB of disk each | 55% | 44% |
| 21 matchers on 8 machines, 2.5 GiB of heap each | 93% | needs 18 GB for a machine of three |
| the same once a machine is gone and has left the plan | needs 2.8 GiB of heap | 22 GB |

## Options

| question | chosen | not built, and why |
|---|---|---|
| What to measure | Counted bytes | The collector's figure. It includes old garbage, falls only when a cycle happens to run, and cannot be simulated. |
| Who decides | Each gateway, from the roster | The planner, which knows each group's size. It would be on the path of requests, and a dead one would leave the door open. |
| Subscribes in flight | Each gateway spends 1/n of what is left, until the matchers' positions pass its writes | A fixed margin. At 200,000 a second and a few seconds of lag it would be hundreds of MB, more than a small heap. |
| Retries | The request goes to the log marked "store no subscribe" | Refusing at the gateway, which cannot know that a key is stored. The price: a refused batch with keys still costs a log entry. |
| Bodies to come | One for two places, of 140 bytes | One for each place. The 21 matchers would need 2.7 GiB each. |

A census unpacked every named position into one array, 112 MB for 14 million. It now takes 2 MB at a time, so that need not be reserved.

## What the trials found

A quarter of the simulation's seeds have small heaps or disks, and a client that offers far more than fits.

| seen | cause | mended by |
|---|---|---|
| 13 of 100 seeds overflowed, 3 of them the heap | A new gateway admitted 16 MiB on trust, and forgot what it had admitted before its restart | No trust: it waits for figures as new as the feed that it first saw |
| The other 10 overflowed a disk | Only heaps had a limit for each node, since a full disk kills nobody. Fetches and compaction took the last free bytes | A limit for each disk; fetches and compaction leave space |
| 1 of 200, heap | A matcher was down while its groups grew, and fetched them all on its return | It fetches nothing while its heap is full |
| 3 of 500, disk | Each restart's replay stored the same bodies again, and none lasted until a compaction | A compaction at the start, when only what checkpoints name is needed. Later replaced: see below |
| Real processes ended at 108% of the limit | An engine that was being split was in nobody's count, and merges lowered the estimate. Each dip let more in | The count does not fall during a split, and is never below the plain sum. The same trial then ended at 99.97% |

That trial was three matchers of 768 MiB under `bench --load-rate 200000`. In the run that overshot, one matcher was then frozen. The other two took
1.25 million subscriptions each and stopped there, at a counted 548 MB of a room of 550, with 510 MB in use after a full collection. All were then killed, and all came back.
In the run that did not, the two took all 1,268,000, counted 546 MB and used 550; killed in that state, they were serving again after about 25 s.

## The last failures, and their causes

With all of that, 8 of 500 seeds still failed, and for a while the hoarder was off by default. The guess was one cause: a matcher that replays
after its groups have grown. A remedy for that was built and taken out: a matcher stopped following the feed at 108% of its room. Two seeds of 500 then never healed, since
such a matcher cannot apply the unsubscribes that would make room.

To trace them, every seed was given a hoarder, and each matcher's count was printed every 300 ms beside what the gateways believed. Of 400 seeds 8 passed
a heap, and six were traced. The guess named the moment of most, but there were two kinds of cause, and no remedy for one would have cured the other.

| seeds | what happened | whose fault |
|--:|---|---|
| 3 | Gateways admitted up to 140% of the room while they believed 44 to 85% used. They took the need as the mean over all copies, so copies that were stale or replaying diluted it. And they forgot a subscribe once the groups with a live copy had passed it, though it might have gone to one with none | The gateway's |
| 1 | Three copies of everything, and one engine a third larger than its twins. The mean hid it | Both |
| 1 | A matcher came back with spare copies, replayed them, and fetched its new ones too | The matcher's |
| 1 | The hoard had left. A matcher replayed all its groups at once through the time when it was there | The matcher's |

So there are two changes.

- **Gateways count by group.** A status gives the size of each live copy, 4 bytes more for each. A group counts as its largest live copy, or as what it last was. Every matcher,
  up or down, must have room for its groups at those sizes. Subscribes stay charged while any group that takes them has no live copy.
- **A matcher unloads.** No gateway can know what a replay will need, so the matcher is the last defence. At 110% of its room it sends copies back to their checkpoints:
  spares first, then those that are catching up, then live ones. Unlike stopping, this lets the others go on, shrink, and make room. It is a restart of one copy, so
  it needs no new argument for safety. Giving the copy up was not built, as the log may then be trimmed past what could be the last one.

An engine that is being split now weighs what its parent did, which replaces the rule that the count may not fall meanwhile. Engines that are being rebuilt from the feed count too.

Of the next 600 seeds with a hoarder none passed a heap. Matchers unloaded 17 copies in all, 8 of them live, so the gateways' count is close but not exact. The two changes were not run apart.

One of the 600 overflowed a disk. A restart's replay stored 680 KB of bodies again, beside a file that had them, and compaction had too little space to rewrite that file first.
Now the replay skips a body that a file has, and the compaction at the start is gone. It trusts a file only up to the feed mark, since later positions may be of a lost history; only
above the floor of a compaction that is under way; and only until a read of that file fails, or a rebuild could never mend damage. Comparing the bytes would have been simpler, but reads the disk on the loop.

In 3,000 further seeds, each with a hoarder, no heap overflowed, but 5 disks did (1129, 1715, 2340, 2876 and 3426, before this fix). Copies were replaying or being rebuilt, in two of them
the same ticks several times, and the disk held up to 2.5 times what its twins' did. Only files from before the start were trusted. Now the buffers and files that the process
has written are too, and a file that compaction makes from a doubted one is doubted in turn. A copy that keeps up pays one comparison, as its bodies lie past all that is sealed.
With only that change all five pass, though their histories part from the old ones at the first body that is skipped.

## Left open

- Seed 6106 overflowed a disk at `a8dff3e`, and never healed. [full-disk](full-disk.md) has the cause and the cure.
- One seed in 3,000 unloaded copies about a thousand times before it healed.
- Results that share few posts, or long posts, outgrow the estimate after admission. The heap's part of that is at most about a fifth; the disk's is unbounded, and ends in waiting.
- A matcher that was down during a bulk load was tried again on real processes, with heaps of 256 MiB: 122,000 subscribes went in until they were refused, and it came back to 92.3 MB of a room of 94.0, with nothing unloaded.
  With a third matcher to take its copies, nothing was unloaded either. What remains is a replay through groups that have since shrunk. No gateway can refuse that, since it is in the past, and unloading is the answer to it.
- A copy that was unloaded is only ever replayed, not fetched. If its group was once larger than the heap that is now spare, it waits
  until the planner puts the copy elsewhere. A real group is about a three-hundredth of a matcher, so that needs a heap that is full anyway.
- An engine's bytes depend on its history, since its arrays grow in steps: two copies of the same 101 subscriptions took 586 and 779 KB.
  Gateways count the larger, but cannot foresee the next step.
