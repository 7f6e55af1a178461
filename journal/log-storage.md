# Where the feed is kept, and how retries are known

Only the chosen option of each decision was built. The others fell to arithmetic or to reading Ratis's source.

## Our own segments, beside the Raft log

Readers could be served from Ratis's log, with a side table of dropped retries. But a cache miss there loads a whole
segment, entries lack positions and stamps, and none of it could run in the simulation. So each node writes the filtered
feed again, unsynced, and checkpoints each second. The price is every byte written twice.

The gain that was not foreseen: segments follow from the feed alone, so two nodes' files of one name differ only in length.
Filling an empty disk, catching up a laggard and mending rot became one operation, "fetch the bytes that I lack", and it
resumes after a crash. Ratis's snapshot is then just an index. Its own transfer would have sent every file again on each try.

## Retry keys

16 million keys in a map with deletions would need tombstones or back-shifting, and a snapshot of 480 MB. Instead the rows
form a ring with chains running back in time, so expiry is "stop at the window's edge", and the rows are appended to files
like the feed.

The writer hashes the key and the record, so the log never sees a key. The whole record is hashed, words included: a gateway
may leave out of the body whatever the words already say.

A resend whose first answer was lost looks like a user's retry, and would be reported as a duplicate of itself. Sessions in
the state machine would fix that, with an expiry rule of their own. Sixteen bits that name the attempt do it with no state.

**A wrong guess.** The bucket table first grew by 16 at a time, and relinking a million rows was estimated at 30 ms. Most runs
then had a gap in acknowledgements in the 10 s in which they passed 2^20 records: 657, 478, 546, 154 and 306 ms on one core.
All three nodes stall at the same entry. The table now takes its full size after 32,768 records, and the gap in those 10 s was
51 ms in the one run made since. The first 10 s, in which the compiler is busiest too, still had 420 ms.

## Order within a batch

Pipelining a batch's requests would need sequence numbers in the state machine, since a change of leader can drop the first and
keep the second. A batch's requests go one at a time instead, and different batches overlap. A batch of 10,000 posts takes three
ticks, not one.

## What the seeded faults found

`FaultsTest` failed 2 of its first 600 seeds. After a power cut of all log nodes, a writer sat on silent links for their 5 s
time-out, longer than a write waits. Log nodes now say that they live four times a second, and a writer redials after 1.5 s.
1,000 seeds then passed.
