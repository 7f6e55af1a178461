# A restart in turn refused writes on three cores

**How it showed.** `RollingRestartIT` runs 15 nodes and its clients on three cores. Beside nine other jobs it failed three runs of three, and it passed alone.
After the first log node came back, the log had six elections in 70 s, and writes got 503. The run without a store broke a stream, and then ran out of heap.

## Causes

**The leader spun while a follower was away.** A warning gave a call id of 128,247 for a follower that had been down for 30 s, and others had up to 859,836. Each turn of Ratis's sender takes one.
Ratis holds a request to be due whenever it has no stream. Our `Sender` withholds entries from a silent follower, and makes no request until a heartbeat is due. So its loop never waited, for the first minute of any follower's absence.
That cost the leader a core, just when the returning node needed it. 0.5.0 does so too.

**Two fifths of the three cores went to compilers,** for the whole test. Log nodes and planners did without the optimizing one only *over* five nodes to a core, and this is exactly five. With some 30 threads waiting,
a returning log node took 30 s to listen, a collection took up to 2 s, and answers missed the 300 ms of an election.

**The machine itself was slow for a minute.** All ten clusters of that run logged their pauses in the same 55 s, and hardly any in the 25 minutes after. Nothing was sampling it then.
At other times the host took up to 5.7 of its 32 cores. So the test had no margin, and that minute found it out.

**The heap was no leak.** The failed assertion printed every stream with all its events. After 110 s the test's live heap was under 100 MB.

## Options

All have the mended sender and the class archive. They ran side by side, once, each on three cores of which other work left about 2.3. The times are from the first log node's stop until the third is back and the cluster healthy.

| Quick compiler only | Seconds | Leaders' stalls of 0.5 s | A gateway's cores | The optimizing compilers' |
|---|--:|--:|--:|--:|
| No role | 106 | 29 | 0.22 | 0.70 |
| Log nodes and planners | 78 | 11 | 0.24 | 0.55 |
| **Those and gateways** | 60 | 7 | 0.14 | 0.40 |

The stalls are of the first 110 s, in which the quicker runs got further. The last row now holds from seven nodes to two cores. That takes in the 15 nodes of `up` on four cores, and leaves out the smallest cluster on three.
Its price is those roles' peak speed once all would have been compiled, which was not measured. Matchers and routers need that compiler for their vector code, and a store's searches [take twice as long](bug-spellings-swamp-the-store.md) without it.

Giving the log a higher priority than the other roles was not tried. It would only move the shortage to the matchers, whose lag holds writes back too.

The tests had also never made the class archive, as the manual has users do. They now copy the checkout's.

## Afterwards

On three cores of which other work left about 2.3, the test passed in 220 s, where it had taken 496, and without a store in 179 s. Its longest wait was 5.3 s, for the first writes to the cold cluster, which cost an election.
Beside a benchmark that had priority on the same cores it still fails, with 108 refused tries on three cores and 2,962 on two. The failed run had had 29,910.

## Wrong guesses

- That one recent commit had done it: the gateways' larger young generation, the door's windows or the routers' screens. The test had long been at the edge, and the spin is older than all of them. No bisection was run.
- That shared disks stalled syncs. In nearly every stall the leader had synced its whole log, and was waiting for a core.
- That the call ids counted requests, and so a storm of resends.

**Test.** `SenderTest.theSenderToAFollowerThatIsAwayRestsBetweenHeartbeats`.
