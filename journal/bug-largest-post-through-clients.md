# The clients refuse a post within 60 bytes of the limit (open)

**Found by** a model reading the clients. `POST /v1/posts` takes such a post; the clients fail with a clear 400, and nothing is stored.

**Cause.** They add `op` and a random `id`, and the limit of 16 KiB is on the line.

**Not fixed.** Sending such a post singly would save only `op`, and leaving out the id would make retries unsafe. The gateway would have to stop counting both
fields, which changes the API's limit. That was not tried.

**Test.** `awkward.test.js`, "a client sends the largest post", marked todo.
