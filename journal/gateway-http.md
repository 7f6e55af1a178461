# HTTP as libraries expect it

## The problem

Streams ended with their connection and had no chunks, so that an event was one buffer. That is legal, but `iter_lines` of Python's `requests` then waits for a full
buffer, and a quiet stream's events came 4 to 24 s late. Nor could any reader tell an end from a cut. Besides, there was no `Date`, `HEAD` got 405,
a gzip body got 400, and CORS refused `Cache-Control` and credentials. We read the whole server against RFC 9110 and 9112, and did not stop at those.

## Chunks

`bench gateway` has no sockets, so it cannot see this. A script held 800 streams of one subscription each on a real gateway without TLS, and posted 25 times a second, each post
changing every result: about 18,000 events of 240 bytes a second, one a write, which is the worst case for framing. It divided the processor time of the gateway's HTTP threads by the events.
HTTP/1.0 has no chunks, so it is the control within one process. There were four alternating rounds of 3 s for each, on 4 cores of a shared host with a load of 80.

| µs an event: mean (range) | HTTP/1.0 | HTTP/1.1 | more |
|---|--:|--:|--:|
| 0.3.0, where neither is chunked | 15.6 (15.2 to 16.6) | 15.6 (14.4 to 16.7) | 0% |
| Netty's encoder | 14.4 (14.3 to 14.6) | 16.3 (16.1 to 16.9) | 13% |
| **Framed in the event's own buffer** | 15.0 (13.0 to 17.1) | 15.7 (14.3 to 16.9) | 5%, less than the spread |

Netty's encoder makes three messages of a chunk, and combines their promises. The event was being copied into a buffer anyway, so `Outlet` puts the length before it and the line end after: 6 bytes, and no
further object. With it `requests` had a post on all three kinds of stream in under 0.3 s, on a cold cluster.

Two traps. An empty write would be the last chunk. And a close without the last chunk is now an error in the reader, so each deliberate end sends it, including a revoked token and a shutdown. Those two do not wait for it to leave.

## gzip

| option | why not |
|---|---|
| 415 | Correct, but a sender that compresses its batches would have to stop |
| Netty's `HttpContentDecompressor` | It inflates a whole read at once, on the event loop. 16 KiB can be 16 MiB of lines to parse, while streams wait. In the pipeline it would also inflate bodies that are refused |
| `GZIPInputStream` | It passes over a damaged header after the first member, which would store half a batch and answer 200 |
| **Netty's `JdkZlibDecompressor`** | It gives 64 KiB when asked, and is strict about the end. Netty marks it unstable, so `GzipBodyTest` pins what we rely on |

None was timed. The body is gathered first and then inflated a piece a turn. The budget counts the larger of the two sizes, not their sum, or else a full batch that compresses badly could never fit the smallest gateway.

## The rest

Netty's decoder already refuses bad framing: two lengths, a length beside chunks, chunks in HTTP/1.0, a space before a colon. `RequestHead` has what it leaves to the server.
Reading turned up four things that were silently wrong, which we had not expected of a question of manners:

- `If-None-Match: *` on a `PUT` was ignored, so "only if absent" replaced the post. It gets 400, not 412, which already means a late write.
- `DELETE /v1/posts/a#b` named the post `a`.
- Unencoded UTF-8 in a query was read as Latin-1, so `owner=José` named another owner. A `;` split the query.
- `Transfer-Encoding: gzip, chunked` was read as plain.

A preflight gets back the headers that it asks for. A fixed list would miss the next library's, and the origin has been checked by then. Netty's `CorsHandler` knows neither our rule for the gateway's own origin nor problem documents.

**Left as it was.** A client that closes its sending half is taken to have left, as nginx takes it: an abandoned request and an unread stream must be let go. After 414, 431 or bad framing the gateway closes without reading on, so a client
that is still sending may see a reset in place of the answer.

## The OpenAPI file

`openapi-typescript` turns a branch that has only `required` into `unknown`, and a property with a `default` into a required one. So each branch now has its types, and defaults in bodies are told in words.
Shapes that share fields are closed with `unevaluatedProperties`, since `additionalProperties` cannot see through `allOf`. What is written may have nulls and what is read never does, so the two have separate schemas.
The tool needs TypeScript 5 and the client is checked with 7, which is why the check is a workspace of its own.
