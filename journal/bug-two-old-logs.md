# A log that had forgotten writes gave their positions out again

**Found by** a model reading the code, and shown by another on real processes.

**How it showed.** Two log disks went back to old images. A gateway that had acknowledged position 302 then acknowledged position 3, and ids read
other subscriptions.

**Cause.** Nothing compared what running nodes had seen with the log, and an id was looked up by its position alone.

**Fix.** The leader compares the positions in the nodes' reports with its feed, proposes only empty entries while one is ahead, and refuses writes
once such an entry has been applied and the feed is still short (`Shortfall`). That needs no time limit. A writer drops an answer that goes back, for
the moment before its report arrives. Reads, watches and unsubscribes compare the whole key. A check in each gateway was the first idea, but a
restarted gateway would have gone on writing. Leaping by itself was the second, but that gives up writes which an operator may still have a disk for.

**Test.** Three in `ForcedLogTest`: `aLogThatHasForgotten…`, `aWriterTakesNoPosition…` and `anIdNeitherReadsNorEnds…`.

**What is left.** If no node that saw the writes is running and heard when the log returns, positions are given out again. Two subscriptions with the
same position, pin, anchor and lane then have the same id.

**A gateway that slept through it** compared only positions, and went on with its streams once the new feed had passed them. The plan's confirmations now carry the feed's checksum. At each new link a gateway asks the log about
the last one, and stops if it differs (`ReturningWitnessTest`). That misses a loss of only the last 300 ms that the gateway saw.

**Cost.** Four bytes in each read and watch between nodes, and one look through the roster for each tick. Not measured.

## With every witness down

Old images of two disks, or of all, are in every byte what a plain stop leaves. So no node can find the lost writes, and the only way to keep their positions apart is to leap after every start of the whole log.

**Tried.** A leader that had followed no other since its start put a leap before its first write. `ForcedLogTest.noPositionIsUsedAgainThoughAllWhoSawItAreDown` then passed. But a write also came before the report of a running
witness (`aLogThatHasForgotten…` and `aWriterTakesNoPosition…` failed). The log then gave up acknowledged writes without a word, where it now refuses and the operator can put the right disks back. A wait for reports has no safe length.
Every plain restart would also end all streams, add a gap to the plan for good, and make the cluster depend on its clock. It was not kept.

**What a returning witness does.** A matcher, running or from its folder, and a gateway compare checksums, and stop or serve nothing. A router's reader and a planner's plan did so before. A client has only positions, so one that resumes
can keep a lost post until the operator leaps, which the message and the manual ask for. Ids of one position, pin, anchor and lane are still the same id.

Both have since been settled by [naming the runs](runs-of-the-log.md).
