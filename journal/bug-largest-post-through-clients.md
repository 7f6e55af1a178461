# The clients refused a post within 60 bytes of the limit

**Found by** a model reading the clients. `POST /v1/posts` takes such a post; the clients fail with a clear 400, and nothing is stored.

**Cause.** They add `op` and a random `id`, and the limit of 16 KiB is on the line.

**Fix.** In a batch, a line's `op` and its `id` or `key` do not count. Sending such a post singly would have saved only `op`, and leaving out the id would make retries unsafe.

**Tests.** `BatchParserTest.theLinesAreTheSameWhereverThePiecesEnd`, whose two lines at the limit are now measured so, and `awkward.test.js`, "a client sends the largest post".

**Cost.** A line may be up to 256 bytes longer.
