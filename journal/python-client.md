# The Python client

It follows the JavaScript client's queue, guard and streams rule by rule, and plays the same shared cases. These choices were made by
argument, and none was timed.

- **Writes wait by default.** The other clients return a future, but Python says nothing of one that nobody looks at, so a failed write
  would pass unseen. `later` has the futures, for batches.
- **Streams are iterators**, so a slow reader holds its stream up with no further rule, and there is no thread to hand an exception out of.
- **A fork gives the child a new queue and source.** Web servers fork after their imports, and two processes under one source would fence each other.
- **It has its own small encoder.** `json.dumps` cannot write a `Decimal`, which is what PostgreSQL gives for a price, and turns keys
  into strings unasked. `json.loads` refuses an integer of over 4,300 digits, which one post could use to stop every reader.

## Following a table

| Option | Why not |
|---|---|
| Poll by `updated_at` or a sequence | A transaction that commits late is passed over, and deletions leave nothing |
| Logical replication | It needs a setting and a restart, and a forgotten slot fills the database's disk |
| A trigger that queues ids | Chosen. Rows leave the queue by their own numbers, so the order of commits does not matter |

The example first withdrew a row for any 400 or 413. Behind a proxy with a limit of 100 KB on bodies, that withdrew 1,438 of 1,500
sound rows, since a batch's refusal is given to each of its writes. An error now says whether the write itself is `invalid`.
