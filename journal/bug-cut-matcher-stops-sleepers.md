# A matcher that could not reach the store kept half of all sleepers from being read

**Found by** a tester of sleep, with a firewall rule between one matcher of two and the store nodes. 40 of 80 reads got 503, and 20 of 40 new watches got nothing.

**Cause.** A gateway judged a copy only by its position and its silence. This one kept up and spoke, but held every request for a sleeper. The other copy never learnt that a wake was wanted.

**Fix.** From format level 4 a matcher tells its gateways when it has no link to any holder of some shard. After 2 s of that, its copies count as unsound wherever another sound copy reaches the store. Reads and watches then move as they do from a silent copy.

| option | verdict |
|---|---|
| Move a request that has been held for long | Requests are also held in a surge of wakes, and for an unreadable post. All of a group's watches move together, so they would go to and fro just when that costs most |
| Tell when a call has failed | A refusal for one unreadable post would count, and on every copy |
| Count such a copy as unsound whatever the others say | While the store is down, no copy would be sound, and gateways would stay on a frozen one |
| Tell as soon as a store node has owed an answer for 200 ms | Tried. Only a matcher that asks can notice that. So when the store was out of everybody's reach, watches moved to the idle copy, and `SleepingResumesTest` caught a match that was sent again |
| **Tell of the links, and compare copies** | Chosen |

**Cost.** A cut that drops packets still holds that copy's sleepers for about 7 s: 5 s until the links time out, and 2 s at the gateway, which keep an outage of the whole store from moving watches. A read whose time ends in them gets 503. Before level 4 nothing changes.

**Test.** `CutFromStoreTest`.
