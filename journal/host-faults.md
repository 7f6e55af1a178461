# Faults between hosts

**These hosts are network namespaces on one machine.** They have their own addresses, TCP stacks and firewalls, and share a
kernel, a disk, a clock and 18 cores. So power loss, slow disks and clock jumps are not covered, nor is a network's delay: a
killed process's unsynced writes survive here. The machine's 32 cores were shared with other work, hence the load averages.

## Method

`bin/host-faults` builds six hosts and a client on one bridge, with TLS throughout.

| host | nodes |
|---|---|
| 1, 2 | a log node, a planner, two matchers |
| 3 | a log node, two matchers |
| 4 | gateway-1, a matcher |
| 5 | gateway-2, router-2 |
| 6 | router-1, a matcher |

With `LAYOUT=mixed`, router-2 is on host 3 and host 6 has a second matcher.

The client runs `nearwatch bench --faults` and the recorder `check-promises` together. Each fault lasts at least 10 s, and until
lost copies are live elsewhere; then it is repaired, and the next waits for `healthy`. Packets are dropped on arrival, so
no sender is told.

| fault | what happens |
|---|---|
| `lose_leader`, `lose_leader_disks` | The host with the log's leader, the leading planner and two matchers is unplugged, then killed. It restarts with its disks, or with empty ones |
| `freeze_leader`, `isolate_leader`, `mute_leader`, `deafen_leader` | That host is stopped by SIGSTOP; unplugged; heard by nobody; hears nobody |
| `leader_from_peers`, `leader_unheard_by_peers` | Only the leader's Raft ports are cut, both ways or one |
| `gateway_from_leader`, `router_from_source` | Host 4 or 6 is cut from one log node's ports |
| `packet_loss` | 5% of the packets between hosts, before the kernel segments them. The client's are spared |
| `freeze_router`, `freeze_gateway` | Host 6 or 5 is stopped by SIGSTOP |
| `lose_third`, `freeze_third_leading`, `mute_third`, `deafen_third` | Host 3 is lost; stopped while it leads the log; heard by nobody; hears nobody |
| `lose_router`, `lose_gateway`, `kill_all` | Host 6 or 5 is lost as above; all six are killed and restarted at once |

The aims for a lost machine: writes resume within 1 s, streams on live gateways are at most 2 s behind, and all copies are
back within 60 s. In the tables a pair is the longest wait during the fault / from its repair until health. *Pause in writes*
is the longest gap on one open connection that posts to gateway-1 every 50 ms. *Acknowledgement* and *freshness* are the bench's
maxima, from each post's scheduled send. A *kept* stream did not lose its gateway. *Copies back* counts from the fault.

## Nothing was wrong or lost

In every pass the bench's gate passed, and the recorder found all nine promises kept. Two things were slow by design.

### A restart of everything was slow to catch up

In the first pass, with 20,000 posts a second, the slowest stream had shown nothing new 105 s after
`kill_all`. It became healthy at 115 s, after the load had ended. The routers' loops were over half busy,
and at 95 s they had routed 13 and 16 million records again: routes older than a router's ring swept each other up only within one matcher,
so four matchers cost four passes over the feed. The cost grows with a router's matchers, and by that arithmetic one with many could not gain on the
feed at all. One matcher's restart never shows it.

Now the oldest route sweeps up those of all matchers, and the newest has one turn in four so that a short way does not wait
for a long one. In simulation 20 matchers cost 19.5 passes before, and the test holds them to 3. At the same size and a load
average of 84, the routers needed 6 and 8 million records, and the cluster was healthy after 76 s with the load still on, 20 s of it before the
log was back. What remains is the replay of up to 90 s of feed since each copy's checkpoint.

### A gateway cut from the leader alone refused all writes

The log was well, so there was no election. The gateway answered 503 after 4 s for as long as the cut lasted, and failed
`/readyz` after 1.5 s; the bench, which then turns to the other gateway, waited 3.7 s. Failing `/readyz` sooner would have been
less code, but helps no client that has one address. Now a writer that has not heard a leader for 500 ms also dials each quiet log
node through one that speaks, which passes the messages on unread. Keys already made any resend safe. The pause was 644 ms and
582 ms in the next two passes.

## Figures

### Half size

500,000 subscriptions, 10,000 posts and 1,250 subscribes a second, 12,500 watched, after both changes.

| fault | pause in writes, ms | acknowledgement, ms | freshness on kept streams, ms | on all streams, ms | copies back, s | healthy after repair, s | load average |
|---|---|---|---|---|---|---|---|
| none | 72 / 60 | 68 / 100 | 106 / 104 | 106 / 104 | none lost | 0.2 | 56 |
| lose_leader | 766 / 82 | 1452 / 113 | 1549 / 154 | 1549 / 154 | 19.4 | 10.6 | 59 |
| lose_leader_disks | 431 / 114 | 497 / 123 | 593 / 152 | 593 / 152 | 10.4 | 12.1 | 65 |
| freeze_leader | 577 / 75 | 572 / 57 | 666 / 106 | 666 / 106 | 9.7 | 1.4 | 65 |
| isolate_leader | 475 / 71 | 693 / 48 | 784 / 213 | 784 / 213 | 10.6 | 4.0 | 59 |
| mute_leader | 348 / 70 | 452 / 44 | 620 / 92 | 620 / 92 | 10.0 | 4.9 | 49 |
| deafen_leader | 594 / 60 | 756 / 35 | 1085 / 82 | 1085 / 82 | 9.9 | 4.8 | 42 |
| leader_from_peers | 548 / 88 | 724 / 76 | 722 / 91 | 722 / 91 | none lost | 4.4 | 34 |
| leader_unheard_by_peers | 588 / 68 | 756 / 33 | 622 / 93 | 622 / 93 | none lost | 5.1 | 30 |
| gateway_from_leader | 582 / 56 | 555 / 24 | 588 / 62 | 588 / 62 | none lost | 0.2 | 27 |
| router_from_source | 59 / 60 | 54 / 16 | 388 / 60 | 388 / 60 | none lost | 0.2 | 24 |
| packet_loss | 638 / 58 | 644 / 299 | 1786 / 923 | 1786 / 923 | none lost | 0.3 | 21 |
| lose_router | 56 / 80 | 23 / 60 | 1052 / 152 | 1052 / 152 | 9.4 | 6.1 | 19 |
| lose_gateway | 77 / 55 | 680 / 161 | 738 / 185 | 2049 / 185 | none lost | 3.2 | 17 |
| kill_all | 10665 / 442 | 0 / 12338 | 0 / 22640 | 0 / 22640 | on restart | 24.3 | 25 |

### Full size

1 million subscriptions, 20,000 posts and 2,500 subscribes a second, 25,000 watched, at commit 80c1c2d.

| fault | pause in writes, ms | acknowledgement, ms | freshness on kept streams, ms | on all streams, ms | copies back, s | healthy after repair, s | load average |
|---|---|---|---|---|---|---|---|
| none | 103 / 61 | 78 / 56 | 112 / 94 | 112 / 94 | none lost | 0.2 | 43 |
| lose_leader | 508 / 138 | 1379 / 332 | 1445 / 453 | 1445 / 453 | 12.9 | 10.8 | 40 |
| lose_leader_disks | 515 / 103 | 929 / 1818 | 779 / 2005 | 779 / 2005 | 10.7 | 9.2 | 35 |
| freeze_leader | 517 / 69 | 494 / 65 | 597 / 105 | 597 / 105 | 9.0 | 1.0 | 34 |
| isolate_leader | 398 / 62 | 889 / 36 | 1040 / 109 | 1040 / 109 | 9.9 | 2.8 | 40 |
| mute_leader | 731 / 92 | 1667 / 62 | 1616 / 203 | 1616 / 203 | 10.5 | 4.3 | 41 |
| deafen_leader | 695 / 86 | 685 / 116 | 1081 / 197 | 1081 / 197 | 12.2 | 6.0 | 45 |
| leader_from_peers | 595 / 63 | 1262 / 36 | 1249 / 91 | 1249 / 91 | none lost | 4.9 | 43 |
| leader_unheard_by_peers | 575 / 69 | 1431 / 46 | 1457 / 82 | 1457 / 82 | none lost | 5.2 | 41 |
| gateway_from_leader | 600 / 56 | 905 / 32 | 906 / 143 | 906 / 143 | none lost | 0.2 | 39 |
| router_from_source | 109 / 56 | 1363 / 44 | 1589 / 88 | 1589 / 88 | none lost | 0.2 | 38 |
| packet_loss | 1115 / 56 | 1183 / 255 | 1878 / 1228 | 1878 / 1228 | none lost | 0.3 | 35 |
| lose_router | 64 / 64 | 33 / 44 | 1535 / 171 | 1535 / 171 | 9.6 | 5.8 | 33 |
| lose_gateway | 91 / 63 | 1257 / 351 | 1289 / 490 | 2219 / 490 | none lost | 4.0 | 30 |
| kill_all | 10389 / 629 | 0 / 12589 | 0 / 28715 | 0 / 28741 | on restart | 32.6 | 31 |

Copies were back within 13 s, and no kept stream was more than 1.9 s behind during a fault, `kill_all` aside. The single
connection paused for at most 731 ms, except under packet loss (1,115 ms). The misses: the bench's longest acknowledgement passed
1 s in seven faults, up to 1.7 s, and freshness reached 2,005 ms while the emptied host came back. `router_from_source` does not
touch writes and still shows 1.4 s, so some of that is a stall in the bench or in gateway-2, which the single connection does not use.

## Left as it is

- **A busy machine misses the limits.** At full size and a load average of about 90, losing the leader's host gave
  acknowledgements of up to 2.2 s and freshness of up to 3.0 s, and 5% loss gave 1.8 s and 2.3 s; the bench said that it was itself
  at its limit. I first took the former for slow elections, but a new leader was ready within 0.7 s of the fault. The bench opens a
  connection for each write that waits, and the handshakes count in its figure, so the single connection was added. In one run
  it saw 415 ms where the bench saw 2,029 ms, eleven seconds after the loss; that stall's cause was not found.
- **A gateway that has just started is ready before it is fast.** At that load average, its return cost acknowledgements of 3.7
  and 4.5 s. Cold code under half of the traffic is the likely cause; it was not profiled.
- **`healthy` flickers during ordinary moves.** For about a second a few groups are said to lack a copy though no node is down.
  Probably the planner hears that a new copy is live before the roster does. It made the first pass's *copies back* useless for
  faults that took no matcher, so the script now counts only while a matcher is down.
- **A log node that was cut off takes 3 to 7 s to be ready** after the repair, during which the log has no spare node.
- **Steering the lead to the third log node has no limit.** A drained leader prefers the other of the first two, and once it took 78 hand-overs and 199 s. That can use up a run's load.
