# Two restores of one backup had the same Raft peers

**Found by** a model reading the code.

**How it showed.** In a test of the folders: both logs had the same peer ids. So a log node of one, on a dead node's address in the other, took that one's entries and votes.

**Cause.** Ratis's requests name only a peer. The peers were named after the id in the backup, since each machine restores by itself and they must agree.

**Fix.** They agree at the gate, as founders do. Each restored node draws the lower half of the id at its first start, and all take the least before any starts Ratis. The upper half
is the backup's, so folders of two backups still refuse each other. An id changes only while no node that answers has heard of an election.

**Test.** `RestoredPeersTest`, and `BackupIT` on real processes.

**What is left.** Logs that 8cd0e2e restored have the founders' peers, as every log that was never restored has.

**Cost.** A folder that is restored after the others have run is now a stranger, and its node says so. Before, a forgotten folder of an earlier restore would have led two fresh ones.
