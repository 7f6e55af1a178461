# Bounding a gateway's memory

**Problem.** The API's limits are for one request. Twelve 16 MiB batches, or thousands of readers that stop, must not add up to
the heap. Connections, request bodies and unsent answers therefore each draw on one budget, sized from the heap.

A declared length is reserved before the body is read, so most refusals cost nothing. The body of a refused request is still read
and dropped, since closing on a sender resets the connection and loses the 429.

## The wrong guess: a request is about as large as its body

Floods against a real gateway with `-Xmx128m`:

| sent at once | first version | now |
|---|---|---|
| 12 batches of 15.9 MB | one 200, eleven 429 | the same |
| 6 chunked bodies of 40 MB | one 413, five 429 | not repeated |
| 20 batches of 10,000 bad lines | all 200 | not repeated |
| 20 or 30 watches of 100,000 ids | all 429 | all 429 |
| A 16 MB batch of the ligature ﷺ | **out of memory** | 429, also four at once |

That character is 3 bytes, and folds to 33. A request is now charged for each line, for each id to watch, and for whatever its
records exceed twice their JSON. At first a batch that swelled past the whole budget got 429 every time;
[review-findings.md](review-findings.md) has the remedy.

## Slow readers

A window for each stream does not bound the sum, and a shared budget alone lets stuck readers starve the rest. So there are both.
While the budget is overdrawn, each stream may have one event in flight, and one that has been stuck for a second is closed.
At first that state also refused `/metrics` and `/v1/cluster`, which would have blinded operators just then; they are exempt now.
The page's files need no token, so they have a budget of their own and cannot use up the API's.
