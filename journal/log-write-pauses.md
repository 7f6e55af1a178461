# The tail of a pause in writes

The aim: when one machine is lost, writes resume within 1 s at 20,000 posts a second. Six machines had shown acknowledgements of
6,075, 1,362, 1,078 and 1,032 ms with no diagnosis. **Nothing here was run on separate machines again.**

## What the old records say

| wait | what the logs and a probe beside the bench show |
|---|---|
| 6,075 ms, two log nodes drained | The drained leader offered the lead to a returning node three times in 6 s. It took the third offer, and writes stopped for 5 s more. Earlier, the same leader had offered it to that node 5 ms after replacing it, when it was dead |
| 1,362 ms, the leader destroyed | One election, and the probe waited 684 ms. The rest came after the log was back. The bench leaves a gateway after 0.6 s and opens a connection for each waiting write, which is the likely cause. So a pause should stay under 0.6 s |
| 1,078 ms, 1% loss | That second's p99 was 256 ms and its worst freshness 320 ms, so neither the log nor a gateway's link to it stood still. Probably one client's connection waited for TCP |
| 1,032 ms, no fault | Reads on both gateways waited from the same moment for 970 ms, and the leader was the same before and after. **No cause was found**: a later power cut took the nodes' logs. A leader now logs what such a pause waits for |

## Method

`PauseBenchmark` runs three log nodes in network namespaces, and a gateway, with TLS and 100 batches of 200 posts a second. All
five processes shared four cores of an AMD EPYC virtual machine whose other cores were busy; Linux 7.3, BBR.

    unshare --net java raft/src/test/java/org/nearwatch/raft/PauseBenchmark.java bin/nearwatch DIR \
      none:8 power:20 freeze:20 deafen:20 mute:10 stall200:20 stall260:20 stall350:10 loss1:12 loss5:12

Each sample is the longest acknowledgement of one fault and its repair, from the scheduled send. A fault lasts 1.5 s, and loss 5 s.
After `power` the node restarts, so each winner leads for the first time. The old build's last three rows are from a second run.

| fault of the leader | times | before: median, longest, ms | after |
|---|--:|--:|--:|
| none | 8 | 63, 122 | 43, 51 |
| power cut | 20 | 563, 878 | 488, 628 |
| frozen | 20 | 406, 645 | 366, 476 |
| hears nothing | 20 | 864, **3,275**; nine over 2 s | 392, 418 |
| is heard by nobody | 10 | 390, 704 | 370, 411 |
| stalls for 200 ms | 20 | 229, 240; 2 new terms | 230, 244; none |
| stalls for 260 ms | 20 | 294, 616; 13 new terms | 289, 305; 1 |
| stalls for 350 ms | 10 | 382, 486; 8 new terms | 377, 398; 10 |
| 1% of packets to log nodes lost | 12 | 44, 233; in four earlier tries, once **1,077** | 33, 235 |
| 5% lost | 12 | 439, **1,982**; five over 1 s | 286, **1,033**; one over 1 s |

The row with no fault shows that the machine was busier during the old build's run, which flatters the medians by some tens of ms.
One batch in the new build's 20 freezes was counted as failed, with no reason recorded. The benchmark then took any answer that held
the letters `error` for a failure, and a random id can hold them. It now prints the reason, and 20 more freezes had no failure
(373 and 502 ms).

Ratis's log lines divide a power cut as follows.

| stage | before: median, longest, ms | after |
|---|--:|--:|
| Until a follower stands | 322, 456 | 313, 321 |
| Pre-vote and vote | 35, 325 | 33, 50 |
| The winner's first commit | 96, 146 | 75, 122 |
| Telling the gateway, resending, committing | 95, 134 | 72, 146 |

Nothing was done to the last two. They take 14 and 32 ms on a node that has led before, so they are mostly cold code.

## The causes

1. **A deaf leader was not deposed.** Ratis checks for answers only after 300 ms without an event, and each sync of the leader's own
   entries is one: 64 idle entries last 4.8 s. Its heartbeats go on as long as TCP sends without acknowledgement, and a follower that
   gets them refuses pre-votes. In nine of twenty tries there was no new leader before the fault ended.
2. **Noticing took one to two time-outs**, since `FollowerState` sleeps a whole one between looks.
3. **A candidate's vote came late.** `requestVote` waits for the voter's own election thread, which waits out its time-out for the lost
   node. It happens whenever the follower with the shorter log stands first. Two that stand together can also split the vote.
4. **One TCP connection waited a second.** Under loss, `ss` showed the gateway's link to the leader with a retransmission timer of
   1,036 ms and 1.2 MB unsent, though its time-out was 204 ms. The leader's own messages still came, so no detour was tried.

## Options

| option | verdict |
|---|---|
| Shorter Ratis time-outs | Not built. At 150 to 300 ms, twenty stalls of 260 ms already cost 13 terms |
| A timer of our own at 300 ms, with Ratis's at 200 to 300 ms behind it | Kept: the same median, no tail, and fewer needless elections. It needs reflection. A stall of over 300 ms now always costs an election, which adds no wait that shows |
| Stagger the followers by rank | Not built. It adds its step whenever the first has the shorter log; a tie-break adds nothing |
| Only have a deaf leader step down | Not built. Followers would stand 300 ms later, at 600 ms |
| Followers stand when it hangs up | 362 to 569 ms: in four of ten tries the vote took about 185 ms, most likely since one asked before the other had heard the leader hang up |
| The same after 15 ms, and a follower that has heard it stands when asked | Kept: 377 to 418 ms |
| Followers ignore a leader whose commits stand still | Not built. It would cover a stalled loop too, but with three slow disks it would depose every leader |
| Replace a writer's link when answers are late | Not built. It would resend megabytes to a leader that is only slow |
| Replace it when the leader says that nothing arrives | Kept, at most once a second and once for each answer |
| Load the leader's classes ahead | Not tried. All cold code together is worth about 100 ms |

## Heirs

The old rule took the follower that had applied most, among those that had answered within a second. Ratis refuses writes during
a hand-over, waits up to 500 ms for the heir's log, and never asks what the heir has applied. With an heir that cannot apply,
`DrainTest` got no acknowledgement for 90 s; now the term does not change until the heir has caught up.

Nearness is counted in time, 200 ms, since an index is worth 5 ms under load and 37 ms at rest. The heir's log is judged by the
leader's own count at the moment of the offer, which rules out a node that has just died. A leader with a bad disk may still choose
a drained node, since the alternative is no writes; the lead does not bounce, because the bad disk then fails the same test.

## Wrong guesses

- I expected split votes and cold code to make the worst waits. They cost 300 and 100 ms; the deaf leader cost seconds, and single runs
  had put it at 594 to 910 ms.
- The benchmark first filed a wait under the moment of its answer, and so showed those seconds as 15 ms during the fault.
- Its first runs had 300 to 700 ms with no fault, which went away once its own JVM had the optimising compiler.

## On six machines afterwards

In `six-machines-9` the leader's loss cost 571, 509 and 690 ms. One restarted log node had caught up only 59.8 s after its power cut: Ratis's appender to it failed
(`updateIncreasingly 10398 -> 10397`), and the watchdog's hand-over cured that 12 s later. The race itself is not mended.

## Tests that need the lead to stay

On a busy machine a 300 ms timer can start an election at any moment, which fails a test that asserts an unchanged term or reaches into the leader. Scaling all timers for tests would only make that rarer, and would leave the real values untested, so it was not tried.
`RealLog.pinLeader` stops the timers instead. Hand-overs still work, so a test of one can no longer pass by a chance election. A leader whose disk stalls for 250 ms still hands over, which remains a race.
