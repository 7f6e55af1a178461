# Repairs and moves are paid for from spare time

## The problem

On [eight machines](eight-machines-hold.md), a freeze of 15 s in the middle of a surge made streams 34 s late. While a lost machine's copies were being made again, five others were at 95% or more, and its return cost as much as its loss.

The planner bounded what was on its way to a matcher, at 100,000 subscriptions, but not the rate. Repairs began 5 s after a silence and never waited. So the survivors fetched at full speed just when they had taken over a gateway's
streams and a router's ticks. A machine that returned was fed at full speed while its log node, router and gateway were still compiling. Lag held moves back, but lag is the harm itself.

## The rule

Each matcher has an account. It earns what its loop and its part of the machine had spare, below 80%, in the last 2 s, and at least 0.05 of a core. A new copy costs 20 µs for each subscription, and a matcher in debt gets none.
The price comes from [a drain](speed-one-core-matcher.md) of 66 copies in about 25 s, doubled for the two ends. It is not fitted.

| option | verdict |
|---|---|
| No repair during lag or a surge | A cluster that stays overloaded would never be repaired |
| A smaller bound on what is under way | One group has up to 60,000 subscriptions, so the least is still a fetch at all times |
| Matchers rest between chunks | They know their own loop but not their machine, and a slow fetch has more to catch up |
| **An account in the planner** | Chosen. It covers repairs, drains, balancing and merges, since all ask `canReceive` |

In `SpareTimeTest`, six full machines lose a matcher of two million subscriptions. In the first 15 s the planner begins 15 copies, under a third of what was lost. The former planner fails that test.
On eight machines, in one run of commit 354e7408, the freeze in a surge cost open streams 2.2 s, reconnected ones 2.9 s, and writes 0.8 s, or 1.6 s at the return. Much else had changed too, so **this rule's own gain has not been measured.** The cost is a longer time with one copy: up to about two minutes at full size if no time is ever spare.

A bulk load is exempt, since it takes all the time there is and must be spread. That exposed a fault: a planner that took over counted all subscriptions as growth. So for 45 s after losing the planner's machine, it
parted towns as in a bulk load, and did not ride out a surge. It now starts from its first count.

## Holders that are only frozen

With a store, a group was rebuilt about 6 s after both holders fell silent, and their copies were then of no use. [At 2,300 fills a second](rebuilding-from-the-store.md), 125,000 subscriptions take nearly a minute.

| option | verdict |
|---|---|
| The returning copy answers the new group's fills | An engine has neither the places nor the shards of its posts, and the log takes only recent answers |
| A second step, which puts the old copy in the new group's place | It needs a new record, and a pass over the whole feed beside a group that may have split meanwhile. This is the one that would always let the holder win |
| **Wait as long as the rebuilding would take, from 4 to 20 s** | Chosen. Up to that cap it costs at most twice the best choice. Watched results are filled first, so past 20 s a rebuild serves readers sooner |

So if two machines are really gone, and had over 50,000 subscriptions in common, their results come back 16 s later than before. Holders that return empty are not waited for.

## Splits under lag

A gateway moved its watches to the children as soon as it heard of a split. If the matchers were `t` behind, those streams were silent for `t`, and the groups counted as having no copy. It now stays with the parents
until a child is on offer. That does not help a default read, which needs the feed's end: it still gets 503 if its group is 5 s behind.
