# The sink refused topics that had never grown

**Found by** a tester of [the inference from keys](bug-kafka-grown-topic.md), who also showed that it missed a growth under a running task. The remembered count mends that.

**How it showed.** A topic of four partitions, placed by `Math.abs(murmur2(key))`, was said to be placed among two. Topics whose records are dated by each listing's last edit were said to have had one partition.

**Cause.** That hash has the parity of the Java producer's. And the sign of a single partition looked at the time of the 40th key alone, which is the earliest of three once in three times.

**Fix.** Both ways to drop a hash's sign are tried, and the latest of the 40 times counts. Random times still give the sign once in 41 with two partitions, and no list of hashes is whole. So `nearwatch.partitions` lets the operator say what the topic was made with. Unlike `nearwatch.check.partitions=false`, it keeps the refusal of any other count, even after a restore with a rewind.

To demand that setting would close the last gap, but stop every existing connector.

**Tests.** `NearwatchSinkTaskTest.aHashThatAgreesWithAnotherAmongFewerPartitionsIsNoGrowth`, and the next two. **Cost.** Two more hashes of a partition's first 40 keys.
