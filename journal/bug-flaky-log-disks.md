# Flaky log disks: exits at start, and writes that stopped for 16 to 19 s

**Found by** a model testing the core, with reads, opens and renames that fail at random.

**The long waits were no bug.** They were passed on as one bad node stopping writes. The record names one node for each fault, but that kind of fault makes the disks of all three log nodes fail, for 8 to 16 s, and each of those runs also killed
all three. Writes came back 3 to 5 s after the disks were well. In the run with one flaky log disk at a time, the leader's too, the checker reported no wait at all.

**The exits.** A node that cannot open its lock or folder exits with 1. If Ratis cannot read or write `raft-meta` as its server starts, it throws the error wrapped in a `CompletionException`, which the node takes for a bug, and exits with 70.
Both name the file and the error, nothing is lost, and the next start heals it, as it did in every run. The manual now says so.

**What was not built.** To unwrap that error and go back to the gate. The half-started server holds its folder's lock, and if closing it failed on the same disk, the node would try for ever against its own lock. An exit frees everything,
and a new process passes the same gate.
