# A disk whose reads failed was sent its shard again and again

**Found by** a tester of the store's fixes, by reading.

**How it showed.** In the simulation, a node that could write segments but not read them fetched one shard 26 times a minute, for as long as that lasted. Each fetch reads a whole shard from a sound node.

**Cause.** A refused write paused the fetcher for a fixed 2 s, and a copy that was damaged on arrival not at all.

**Fix.** `FetchPauses` doubles the pause from 250 ms to 16 s while fetches of a shard repeat. From the second on, it is at least as long as the fetch took.

**Test.** `RecoveryTest.aDiskWhoseReadsFailIsSentItsShardEverMoreSeldom`.

**Cost.** A disk that has recovered gets its copy up to one pause later.
