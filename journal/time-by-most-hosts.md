# The time of day is that of most hosts

**Problem.** Three bugs had one cause: a single clock decided, and nobody compared clocks. A [slow gateway](bug-slow-gateway-clock.md) shortened lives, a [slow leader](bug-slow-leader-clock.md) stopped expiry,
and a [slow backup command](bug-slow-backup-clock.md) misdated a whole store. Every node already reported its clock, twice a second.

## Options

Only the last was built, so the others have no numbers.

| Option | Why it lost |
|---|---|
| Keep the least of three clocks for a removal, and only report a slow one | One slow leader still keeps every expired post until an operator comes |
| A leader with an odd clock hands over | It needs the median anyway, to know that it is odd, and then gives the median's answer by a detour |
| The median over nodes | A host's nodes share a clock, so one host with many nodes would outvote the rest |
| Refuse posts at a gateway whose clock is off | It needs the median too, and with that in hand nothing need be refused |
| **The median over hosts, each by the median of its nodes** | Chosen. It needs no new message |

With an even number of hosts there are two medians. A removal goes by the earlier and a lifetime by the later, so a tie can only keep a post longer. The store node's own clock must pass an expiry too:
it costs nothing, since the next holder steps in, and it still protects the stock when most other hosts are fast.

**What it gave up.** The leader had a veto, and with the median a fast majority removed posts. So removals and lifetimes [no longer go by it](bug-fast-majority-expires-posts.md).

## Reading another node's clock

A reading is the reported time, plus its age at the log node, plus the time since the answer. The roster counts ages from the *question*, so that a late answer cannot make a dead node look alive. The sweeper had used those ages, which can
make a clock seem fast by the whole delay. Counting from the *answer* makes every reading a lower bound, so the latest of the log nodes' readings is the best, and no delay can remove a post early. It also keeps the figures
and the age of one answer together, which in a cluster of over 100 nodes were half a second apart.

A lower bound is the wrong side for a lifetime. My first draft let the median pull a gateway's clock back at once. But log nodes that wake from a pause take the reports in their sockets for new, so every clock then seems slow by the pause.
So a gateway keeps the highest median of its last 20 looks, on its steady clock.

## Every use of the time of day

| Use | Goes by |
|---|---|
| Expiry, lifetimes | All hosts but one |
| A backup's date, `Nearwatch-Time`, read tokens | Most hosts |
| The time in a log entry, and so leaps and the trimming of old feed | Most hosts, once the leader has heard two |
| The age of a store's segment | The node's clock; a date in the future counts as old |
| The age of Raft's segments, and of the feed's | A later one with a true date takes all before it |
| Checkpoint phases, surge counts, the cost meter | Differences only; a jump brings work forward or fades a count |
| Which of two processes keeps a name | Their clocks, but one of them stops either way |
| `restore` | Its own clock, only to refuse |
| Certificates | Each node's clock, in TLS. A node that is far off cannot connect |
| Lag figures, event times, the `date` header | The node's clock; they are only shown, but a lag lengthens ticks to `tick_millis` |

## What is left

A machine that is suspended stops its steady clock too. For up to a second after it wakes, its gateway's idea of the median is as old as its own clock. A post that it takes and gets stored in that time would have a short life.
I did not bring that about, since its links to the log must come back first.

## 0.6.0: no lifetime while the bounds are apart

A lifetime counts from the later bound, so that no post leaves early. Two fast clocks, or one of two, moved that bound, and the lifetime was long by their error. A gateway now refuses posts that need a lifetime while the bounds are over 2 s apart, which is what an expiry may be late by. Posts with an `expires_at` pass.

**The price.** Two slow clocks, or a slow one of two, gave right lifetimes, and now get the refusal too. They show the same readings as the fast case with the other hosts wrong.

**What has no fix.** Take hosts that all show T + 1 h but for one, which shows T. Either that one is slow, or all the others are fast. Every reading and message is the same in both worlds. The first is a single fault, under which posts must be taken, with a lifetime from T + 1 h. So the second gets the same, an hour too long. With three hosts that is two fast clocks. It is listed among the fault model's limits. A remembered time does not help, since a clock that jumps may as well have been set right.
