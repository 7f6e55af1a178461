# A log node that makes something else of the log

## The problem

Two faults of 0.1.0 forked the feed, and nothing noticed either. A Ratis follower dropped entries that it had acknowledged. And
`retry_window_positions`, changed by restarts in turn as the manual said, made one node store a retry that the others dropped. Every
later position differed, results were wrong, and the cluster said `healthy`.

## What the state machine read

| input | found | now |
|---|---|---|
| The retry window | each node's setting | in every entry |
| Which keys a node still had | after a rise, whatever its files happened to hold | the oldest remembered record is part of the state, and never falls |
| The time, for the surge rule | already in the entry | |
| Copies, members, lanes | already in plan records | |
| The constants of admission, surges and plan editing | in the code, with no version | the rules' version is in every entry |
| The table's salt; `PlanEditor`'s hash maps | they change no answer: the maps are only looked up | |
| Segment sizes, from two settings | they move only the ends of files, and a copy takes its source's | |

The rules go into every entry, at six bytes or so, and not into an entry of their own when they change. Then no leader has to work
out whether one is due, or is already on its way. The price is that the window follows the lead while the nodes' files differ.
Refusing to start with a changed value would have been simpler, but the setting could then never change.

Old entries name no rules, so they go by the node's setting, as they did. `RulesTest` replays 12,000 writes with crowds, retries and
a leap, and holds the answers and files to a SHA-256 that we took from the classes of 0.1.0. Ticks of those entries are stored without
checksums, because another node may already have them on disk so, and a copy joins one node's file to another's. The checksum starts
at the first new entry, the one place that all nodes share: their checkpoints are at different entries.

We thought of having that entry fix the oldest remembered key too. Three nodes whose window was once raised can differ in it with no
harm done yet, and would then have stopped each other at the upgrade. If the difference ever matters, the digests show it.

## Notice afterwards, or let nothing out

The first plan was to compare checksums now and then, and have readers check when they change their source. But by then a router has
passed the ticks on, matchers have them in their checkpoints, and a user has seen the result. A radius never grows, so a matcher cannot
even take a post back. And a reader that never changes its source never learns.

So a tick, a plan and a write's answer now wait until a second node has the same digest after that entry. Routers and matchers need no
way back. Readers still check that ticks chain, by the two checksums in each tick and not by its bytes, and stop their node if two sources
disagree with them.

We built both by one switch, in which every node vouches for itself. That leaves the readers' checks and turns off the comparison
between log nodes, so it is weaker than comparing afterwards would be, though as fast.

| | lets out at once | waits for a second node |
|---|---|---|
| Seeds with a planted fork | 22 of 24 failed: 6 on a wrong result, 13 on a log node's records, and in 3 a router stopped | 0 of 195 failed |
| Acknowledgement at 20,000 posts a second, median, three runs | 13.7, 13.1, 13.1 ms | 16.1, 16.3, 16.5 ms |
| The same, 99th percentile | 33, 33, 30 ms | 38, 37, 39 ms |
| At 5,000 a second, median | 13.8, 13.3, 14.4 ms | 20.5, 18.9, 17.9 ms |

The times are from `LogBenchmark FOLDER 24 10 5000 5000 20000`, in turns, on a 32-core AMD EPYC whose load average was 40 to 60, so
they are all high. The first step warms up and is left out. The leader now waits for a follower to hear of the commit and apply it;
we did not measure the parts of that. Three to seven milliseconds of a 2 s budget is cheap for never being wrong.

The other price is that with one node down, the remaining follower must apply entries and not just store them. A time-out after which
the leader goes on unchecked would bring the whole problem back just when the cluster is weakest, so there is none.

The checksum costs 1.5 µs for a tick of 72 KB, which is 10 ms of 60,000 posts a second. SHA-256 took 47 µs. It guards against
accidents, and a difference once in a CRC stays in it, so 32 bits miss one fork in four billion.

## Who is wrong

Each node sends its digest and the last entry at which someone agreed with it. A node is outvoted if it differs from one that has been
agreed with. That one rule needs no word from the third node itself. Digests are matched by term as well as index, since `--without`
uses indexes again, and a node that was left out must not outvote the survivor.

There is no mark of damage on the disk. A state that was opened or copied serves nothing until it is vouched for, so a restart finds the
same difference again.

Two nodes in dispute refuse to be copied, or an empty third would settle it for whichever it asked first. We wanted every copy to wait
for a vouched state, but with one node down and one damaged nobody could vouch, and the log would stop for good. So a fork that
has not been noticed yet can be copied by a node that lost its disk in the same moment. That takes two faults.

The simulation plants its forks only while the other two nodes are left alone. We expected a fork together with a long absence of the
third to be undecidable, and did not try it there; `ForkedNodeTest` has the operator's way out.

## A third node that needs a copy

Seed 3008 (with a hoarder, before this fix) never healed, though only one fault was planted. The third node had fallen a few milliseconds behind just as the others released the
consensus log, and so had begun a copy 83 ms before the fork. Both others then refused to be copied, and the only node that could decide had no state to decide with.

| option | |
|---|---|
| Plant forks only while the third has a state | Hides it. A node that returns on an empty disk to end a dispute is just what an operator would try |
| Let the third copy either side | It would agree with whichever it asked first |
| Keep the state after every entry, to give the last agreed one | Complete, but encodes the whole state, with its plan, a hundred times a second |
| **Give the last checkpoint, if both agreed on it** | It costs nothing until there is a dispute. Checkpoints then stop, so that it stays; the consensus log was being kept already |

The third applies the disputed entries itself, so its vote is its own. Two cases still need the operator: both nodes took a checkpoint between the fork and its
discovery, or the third has released its consensus log past those checkpoints.

## A third node that had got further

At first a third case needed the operator, and one seed in 10,000 met it (328, at fa44f7a). A bit had been flipped in the third node's retry keys during a storm, and
its scrub found that after entry 264. The others parted by entry 270, before its copy was done. They offered their last checkpoints, but the consensus offered no entry
twice, so the third would take nothing older than 264. Its consensus log held all that it needed: a restart by hand would have ended the dispute.

| option | |
|---|---|
| Plant forks only once all rot has been found | Hides it, as above |
| The third keeps its last seconds of entries in memory | Megabytes a second that outlive the young generation, on every node, and a guess at how many are enough |
| The third keeps its state, and fetches only the damaged bytes | A second way to mend, which fails where the nodes' files end at different places |
| Take any older copy, and restart Raft after every repair | A restart waits for both other nodes, so a repair with one node down would stop the log |
| **Take an older copy only from a node in dispute, and then restart Raft** | Nothing is acknowledged during a dispute anyway, and a restart already replays from the released entry |

The keeper now tells what the consensus cannot offer from what it has offered already, and a request for a copy names both. `ForkTest` has the case on the model and
`ForkedNodeTest` on Ratis. Both waited in vain before the change.

The test on Ratis showed a limit. Its fork comes from retry keys that are missing in one node's checkpoint, which no digest shows until a retry comes. When the third fetched
that checkpoint, it forked in the same way, and the two outvoted the sound node. This is the unnoticed fork that a copy spreads, as under "Who is wrong", and it takes two
faulty nodes. We left it, and the test lets the third fetch only from the sound node.

## A failed sync

The keeper used to log a failed checkpoint and try again a second later. On Linux the second `fsync` can succeed, since the pages that
were lost count as clean, and they can still be read, so even the check at start would pass. `FolderDisk` now cuts the file back to what
was last synced and closes it, and the keeper fetches the rest from another node.

Cutting the whole segment was simpler, but three disks that fill together would each destroy synced bytes. Stopping the process would
also be right, since a start drops all that follows the checkpoint, but it needs someone to start it again. That is what a failed sync
of the folder does, as nothing says which names were lost. A copy now syncs each piece, so that whatever a file holds when it is
opened may be taken for synced.

Matchers needed no change. They write each file whole under a draft's name, and delete the draft if its sync fails.

These syncs fail in the simulation and behind a wrapper. We did not make a real device fail.
