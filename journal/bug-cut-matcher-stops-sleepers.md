# A matcher that could not reach the store kept half of all sleepers from being read

**Found by** a tester of sleep, with a firewall rule between one matcher of two and the store nodes. 40 of 80 reads got 503, and 20 of 40 new watches got nothing.

**Cause.** A gateway judged a copy only by its position and its silence. This one kept up and spoke, but held every request for a sleeper. The other copy never learnt that a wake was wanted.

**Fix.** From format level 4 a matcher tells its gateways when some shard has no holder that is linked and speaks. After a second of that, its copies count as unsound wherever another sound copy reaches the store. Reads and watches then move as they do from a silent copy.

| option | verdict, by argument |
|---|---|
| Move a request that has been held for long | Requests are also held in a surge of wakes, and for an unreadable post. All of a group's watches move together, so they would go to and fro just when that costs most |
| Tell when a call has failed | A refusal for one unreadable post would count, and on every copy |
| Count such a copy as unsound whatever the others say | While the store is down, no copy would be sound, and gateways would stay on a frozen one |
| **Tell of the links, and compare copies** | Chosen |

**Cost.** The first request after a cut that drops packets waits about 1.3 s: 200 ms for the matcher to notice, and a second at the gateway. That second keeps a restart of the store from moving watches. Before level 4 nothing changes.

**Test.** `CutFromStoreTest`.
