# How long a fault stops the log

The aim: writes resume within 1 s, and streams stay within 2 s. All runs here had four cores of a shared machine, at load
averages of 30 to 126, and small loads. **None repeats the full-size runs that missed.**

## A slow disk

On separate machines a leader's disk at 20 operations a second cost an acknowledgement of 1,294 ms. The logs show a quick
hand-over, 120 ms, that began about 1.2 s into the fault and not after 300 ms. The check runs on the loop, and the loop also
appended ticks to files. Those appends are not synced, but can wait for the file system's journal. That is the likely cause; no
thread dump shows it. The appends now run on another thread, with up to 16 MiB queued.

A preloaded library made each sync of one node take 450 ms, on a local cluster at 3,000 posts a second. Each figure is the worst
wait in one fault, in ms.

| slow node | first release | now |
|---|---|---|
| The leader, with a stall of 400 ms in every 40th write: acknowledgement | 528, 403, 367 | 679, 470, 382 |
| The leader, whose first append of a tick also stalls for 1.1 s: acknowledgement | 713, **1,648**, 440 | 769, 475, 295 |
| A follower that routers read from: freshness | 337, 341, 322 | 65, 72, 88 |

With no fault, freshness peaked at about 60 ms. So the plain case has not changed, and the long stall no longer reaches the
writers. Ratis cannot let two fast followers outvote a slow leader, since it commits nothing past the leader's own sync.

A slow follower's readers used to leave only after 300 ms of silence. Now it sends them away once a sync is
200 ms late. Refusing them outright would starve a reader that can reach no other node, so it answers newcomers 400 ms late, which
is longer than a reader with a source waits.

## Between hosts

`bin/host-faults` with 30,000 subscriptions and 2,000 posts a second, in two passes. The gate passed in both.

| fault | pause in writes, ms | freshness during the fault, ms | after its repair, ms |
|---|---|---|---|
| `isolate_leader` | 532, 810 | 706, 1,505 | 457, 366 |
| `leader_from_peers` | 810, 534 | 863, 597 | 115, 133 |
| `mute_leader`, `deafen_leader` | 436, 910 | 512, 1,021 | 169, 255 |
| `packet_loss` | 260, 694, 418, 268 | 483, 576, 544, 509 | 219, 411, 1,030, 247 |
| `lose_leader_disks` | 608, 295 | 599, 352 | 118, 196 |

Neither the 1,115 ms under packet loss nor the 2,005 ms on a return with empty disks came back, but at a tenth of the rate that
proves little, and no cause was found for either. TCP alone can explain the first: three losses of one segment cost 1.4 s.
Two faults in Ratis's sender that bear on returns are mended ([log-stuck-ratis.md](log-stuck-ratis.md)).

## Left as it is

- **A lost leader costs 300 to 900 ms.** A follower sleeps for 150 to 300 ms and then looks whether it heard nothing in that time, so
  noticing takes up to 600 ms. Shorter time-outs would bring false elections on busy machines, whose stalls already reach them.
- **A node's first time as leader is slow.** Ratis steps down unless it is answered within 300 ms of winning. With 17 JVMs on four
  cores, the first hand-over of each pass failed that way, and a leader was ready after 1.7 and 1.2 s. Followers now keep their channels
  open, one of two in the first pass and both in the second, so what is left is probably cold code. Later hand-overs took 30 to 110 ms.
- **A node that was cut off still takes 5 to 12 s to be ready.** Ratis waits 3 s for each of two dead channels to close, and TCP backs
  off meanwhile.
