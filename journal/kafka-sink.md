# The Kafka sink's retry keys and commits

The sink must commit no offset before its record is acknowledged, and a replay must end in the same live posts.

## Keys

| option | what happens |
|---|---|
| A key made of topic, partition and offset | The first guess, since a replay would then change nothing at all. It is wrong. If the log has forgotten the key of an id's older record and still has the newer one's, the replay stores the older and takes the newer for a duplicate. The old price stays for good. A topic that is made anew gives 409s too |
| A random key for each try | A replay is right. But when Connect repeats a batch after a timeout, the first try may still sit in a paused gateway, and land after later batches |
| **A random name for each batch, kept while Connect repeats it** | A late try is a duplicate, and a replay has new keys |

The last is sound only if a batch has one write for each id: with two, the first could fail and the second be stored, and the repeat would undo it. So only an id's last good record is written. That also spares the log a round trip for each repeat of an id.

## Commits

`put` waits for its acknowledgements, so Connect's own offsets are right. Keeping several polls in flight would need offsets tracked by hand in `preCommit`, and would break the rule above. Tasks and larger polls give the same speed.

Connect commits each minute. A crash would then replay a minute, and bring back for a moment, with alerts, all that was posted and sold in it. The task asks for a commit after each poll.
Connect puts that off while another commit is under way, so the last poll of a burst can still wait the minute. The test took 300 s until its worker was given a shorter interval.

## Whose fault a refusal is

The first draft sent a record to the dead letters on any 400 or 413. A proxy that refuses whole batches would then have skipped the whole topic. The client now says whether a refusal was of the one write.

## Replaced workers

Keys do not stop a frozen worker from writing its last poll after its successor. The guess was that this needs a version on each post. It needed [a claim for each partition](kafka-fencing.md).
