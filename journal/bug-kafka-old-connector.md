# A replaced Kafka connector wrote over its successor

**Found by** a tester of [the sink's fence](kafka-fencing.md).

**How it showed.** A connector was deleted while its worker was frozen, and one of another name caught up. The worker woke, and 1,250 sold listings were live for good. Two connectors side by side did the same, with no fault.

**Cause.** A fenced task claims again if Kafka says that it owns its partition. But each connector has its own consumer group, in which nobody had replaced it. We had believed that such rivals cost only time.

**Fix.** A connector that is new to a partition claims a second source, once. That epoch is its *tenure*, and is kept in the metadata of its commits. After each ordinary claim, a task checks that the tenure still holds, and otherwise fails with the cause.

| option | verdict |
|---|---|
| The successor notices, and rewinds | Sold listings are live meanwhile, and two live connectors fight |
| The old one waits while the new one is alive | It writes whenever the new one is down for a minute |
| Order connectors by when the cluster first saw their names | An old name could never be used again |
| **Keep the tenure with the offsets** | Kept. Whoever resets a connector's offsets makes it the newest, and it then replays too |

A task that loses its partition while it claims must not end its own connector's tenure. So that claim [yields to any that began later](bug-older-load-claims-last.md).
After a restore, a task first commits that it has no tenure, and then claims one. Otherwise a crash between the two would look like a successor.

**Tests.** `NearwatchSinkTaskTest.aConnectorThatWasReplacedWritesNothingUntilItsOffsetsAreReset`, and the next.

**Cost.** One more call for each claim. Two connectors of one topic name that should both run need `nearwatch.source`.

**Left.** The log forgets a tenure in a restore or a forced recovery, or after claims of 32,768 other sources. If an old connector still runs then, either may win, and the other fails and says so.

**A tester of the fix** showed that a connector with no tenure counts as the newest, however old it is. One whose gateway was down from its start took over from its successor, and replayed 2,000 sold listings.
Each try had dated the tenure anew. Now the first commit records when the task started, and every try goes by that, in any worker.

That alone would fail sound connectors. A claim looks younger than it is, by its time on the way. So after a lost answer, or a rebalance before the tenure is committed, a connector would take its own claim for a successor's.

| telling one's own claim | verdict |
|---|---|
| Allow some slack | A successor within the slack is still ousted |
| A third source, claimed once the tenure is committed | Two more calls, and a race in which both fail |
| **Commit a retry key with the date** | Kept. The log answers a repeat with the first claim. Past the retry window the task fails, and says how to go on |

For that, a claim's retry need now match only in its source.
The tests are `aConnectorThatStallsFromItsStartYieldsToItsSuccessor` and the next three. **Cost:** none for a record. A date that one worker wrote may be read by another's clock, so two connectors that start within their workers' skew can be taken in the wrong order.

**Left,** as a tester showed. The newest connector is refused if the older one's first claim was held until after it began, or if ages [left out an outage](bug-older-load-wins-by-fast-clock.md) that was longer than the time between their starts. It then writes nothing, and fails until its offsets are reset.
