# When Ratis stops and its process does not

Twice a log stood still with every process alive ([fault-findings.md](fault-findings.md)). Each time a special case was
added, on a guess at the cause. Ratis's warnings were not logged, so neither guess could be checked.

## The causes

**A dead election.** When a candidate cannot store its vote, `LeaderElection.runImpl` logs an error and ends its thread. The
server stays a candidate for good, and only a leader can get it out. The empty `raft-meta` that had been seen is a side
effect: `AtomicFileOutputStream` moves its file into place even after a failed write. `StuckRatisTest` puts a folder in the way
of that file on both followers, and stops the leader. The file then stays whole, so the first release's check for an empty one
missed it: there the log had no leader 60 s after the disks were well.

**A dead sender.** The first run of `BadDiskIT` with warnings logged showed one:

    LogAppenderDaemon failed
    IllegalStateException: Previous = (t:2, i:6345) but firstIndex = 6830

`LogAppenderBase.newAppendEntriesRequest` reads the follower's next index twice, and an answer on another thread can move it in
between. Ratis replaces the sender of a member, but not that of a peer that is still joining. `Sender` skips such a request.
`SenderTest` forces the race on both Ratis's class and ours. That this race caused the earlier failure is likely, and not proved.

**A slow refill.** A deposed leader has up to about 130 entries that nobody else has. Ratis looks for where the logs part by one
index a try, pauses 50 ms between tries, and sends up to 4 MB each time. A log line showed it still going back after 6 s, with
1,722 entries in a request. `Sender` goes back 256 at once.

## One watchdog

A leader commits many entries a second even when idle. So "this node applies nothing, and is not waiting for its own disk"
covers every such fault, needs no look inside Ratis, and costs a comparison at each poll.

| option | verdict |
|---|---|
| A check for each known cause | Dropped. One missed its own cause, as above, and each asked Ratis or the file system 20 times a second |
| Exit the process | Not built. A restart would wait at the gate if another node is down, while a stuck server still votes |
| Watchdog: hand over after 2 s, restart after 5 s | Built, and harmful |
| The same after 12 s and 20 s, with the known race mended at its source | Kept |

The quick one passed every test on one host. Between namespaces it took a stalled TCP connection for a stuck Ratis:

| fault | 2 s and 5 s | 12 s and 20 s |
|---|---|---|
| 5% packet loss: pause in writes, ms | 303, and 1,843 after a needless hand-over | 260, 694, 418, 268, with no election |
| Leader cut from its peers for 10 s: pause in writes, ms | 1,946 | 810, 534 |
| The same: healthy after the repair, s | 27.9, after 4 hand-overs and 2 restarts | 5.9, 7.4, after 1 hand-over |

Each hand-over and restart had also thrown away the slow refill, which is how that was found. The right-hand column has
`Sender` too. The runs are those of [log-faults.md](log-faults.md). The price of patience is that a dead election now costs
20 s, where the check for an empty file acted at once when it did notice.

## Logging

All of Ratis is at `warn`, but for `GrpcLogAppender`: it wrote 85 of the 88 warnings in a run with a slow disk, one for each request
that timed out. Without it, the log nodes of three fault tests wrote 208 lines in all. The one burst left follows a healed
partition, when the deposed leader's queued requests arrive: 438 lines in a run with three such faults. A filter by rate
would need another logging library.

## A wrong guess

From the source I concluded that a leader goes on counting a replaced sender's old acknowledgements, and so stalls when the other
follower dies. The test that I wrote for it passed on the first release too. The cache in question is never used, since it compares
the number of followers with the number of members. The test was removed.

## What is left of it

Each cause that is known now ends at its source. A vote that cannot be stored ends the run at once, in `Syncs`, and `StuckRatisTest.candidatesWhoseVotesTheDiskRefusedStandAgain` shows that
with a node down, where the watchdog would not act. `Sender` has the other two. The watchdog is for causes that are not known, and a shorter patience was tried and did harm, as above. A stall costs time and never a write.

One node in [the large runs](large-runs.md) had not caught up 34 s after a partition. The race in the sender, which strikes while a node catches up and makes it begin again, was mended only after that run, and would explain it.
That cannot be shown now, and it has not been seen since.

**Settled.** No case is known in which Ratis stalls and only the watchdog ends it, short of a test that reaches in and removes a sender. The example that was on the list of bugs, a vote that cannot be stored, is fixed and tested. So there is
no open bug to show with a test: what remains is a safety net, and the manual states its 12 to 20 s.
