# The Kafka sink skipped the start of a topic that was made anew

**Found by** a tester of the connectors.

**How it showed.** A topic of 20 records was deleted, and made again with 50. The first 20 were never written, and the task ran on.

**Cause.** Kafka's consumer keeps its offset when a topic's id changes. The sink noticed a new topic only by an offset that went back.

| Option | Outcome |
|---|---|
| Notice that Kafka has dropped the group's offsets | Public API, but a commit between the look and the next one hides it. Not built |
| Ask an `Admin` client | It needs the worker's credentials, and a trip for each poll. Not built |
| **Read the id from the consumer's own metadata** | Chosen. It is the id by which the records were fetched, and costs no trip. It is a private field |

**Fix.** The id is committed with each offset. If it differs, the task writes only what it already owed, and goes back to 0. Until then its commits carry the old id, so a successor goes back too.

**Cost.** A worker of 0.6.0 cannot read the longer note, and takes itself for a new connector.

**Test.** `NearwatchSinkTaskTest.aTopicThatIsMadeAnewIsReadFromItsStartHoweverLongItIs`.
