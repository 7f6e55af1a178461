# Timing the calls that came with the store

The benchmarks time one mix of traffic, so a call that is slow by itself could hide there. Each was timed through each interface, beside an older call.

Ten nodes, two of them store nodes, shared four cores with the callers and with other work. So compare figures only within a column: the small cluster ran first, on cold code, and is often the slower.
It had some 1,300 posts and 100 subscriptions, and the large one 270,000 and 30,000. Posts had a price and 12 words out of 30,000, drawn by Zipf's law. This was one run. Single calls are medians of 11 to 31, or of 3 for commands.

| HTTP, in ms | small | large |
|---|---|---|
| `POST`, to compare; with 2,500 words | 59; 73 | 24; 20 |
| `PUT` of a new id | 58; 68 | 26; 25 |
| `PUT` that replaces | 57; 58 | 24; 23 |
| `GET` | 42; 31 | 23; 21 |
| `DELETE` | 64; 48 | 22; 22 |
| Subscribe and read, to compare | 93 | 42 |
| with all four filters | 79 | 44 |
| with `existing`; and those filters | 171; 145 | 72; 57 |
| with `existing`, the commonest word, and a price that 1 in 1,000 has | 123 | 76 |
| with `existing`, and a phrase of the five commonest words | 131 | 117 |
| A batch of 10 or 10,000 posts, to compare | 86 | 381 |
| of new puts; replacing puts; withdrawals | 107; 70; 47 | 418; 431; 338 |
| **of puts with each id twice in a row** | 281 | **5,186, and 9,535 lines got 503** |
| **of puts with ids drawn like the words** | 58 | **5,176, and 7,809 got 503** |
| of 2 or 2,000 subscribes with `existing`, until the last can be read | 149 | 2,104 |
| The list of one owner | 53 | 65 |
| The list of all 228 or 32,337, by 1,000; by 100 | 83; 169 | 1,490; 7,672 |

| Clients on the large cluster, in ms | Java | JavaScript |
|---|---|---|
| One put; read of a post; withdrawal | 27; 22; 25 | 22; 20; 21 |
| 20,000 puts; withdrawals | 2,010; 1,289 | 1,258; 685 |
| **1,000 puts with each id twice** | **10,679** | **10,553** |
| Subscribe with `existing` and `where`, and read | 64 | 43 |
| The list of one owner; of all | 23; 1,944 | 21; **6,787** |

| Commands, in seconds | small | large |
|---|---|---|
| `post` of 333 or 66,666 rows, to compare | 4.8 | 19.2 |
| `post --replace` of 1,000 or 200,000 new rows; the same again | 5.3; 5.0 | 34.1; 17.5 |
| with `--previous`, 5% changed and 5% gone | 7.1 | 21.2 |
| `withdraw` of one id; of 10 or 10,000 | 3.3; 2.4 | 1.7; 3.0 |
| `subscribe --existing --within` | 2.6 | 1.8 |
| `subscriptions` of one owner; of all | 2.3; 2.3 | 1.8; 7.2 |
| `unsubscribe --owner` with 20 or 6,000 | 2.6 | 3.9 |

A single call costs one tick of the log, whatever its size, and `existing` one to four more. Lookups add little to a batch.

## The gaps

**An id that repeats in a batch is the worst, by over 200 times, and is still there.** An edit names the position of the post that it removes, so the gateway ends a run at each repeat and waits for the log. None of these was built:

| Option | Verdict |
|---|---|
| Send the other ids ahead | It breaks the promise that a batch's lines take rising positions |
| Write only an id's last line, as the [Kafka sink](kafka-sink.md) does | The others would have no position to answer with, and their keys would not be remembered |
| An edit that names "the post of the edit before me", which the log fills in | The likely cure. A post and its remove could then share a tick, which routers and matchers have yet to meet |

The last was then tried, and is not in the code yet. The log turned a post and its remove into notes if they shared a tick. Streams then had to label results with the ends of ticks, or 3 of 14 seeds gave a wrong one.
On a busier machine, 10,000 puts took 913 ms with distinct ids, 1,015 with each twice and 1,068 by Zipf's law, as medians of five, and none was refused.
It stays out for a flaw that reading shows. A reader may resume from any position, such as a put's own, and if a hidden post was live there, it is not told that the post left. No copy has seen that post, so delivery cannot mend this.

**JavaScript listed by 100**, the API's default, and each page waits for a tick. It now asks for 1,000, as Java does. Listing 32,000 took 13.4, 11.0, 10.9 and 9.4 s before, and 3.4, 2.4, 2.3 and 1.7 s after, in turn.

`nearwatch subscriptions` takes some 3 s more than the Java client and its own start together. That was not profiled.
