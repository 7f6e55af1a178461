# A wide watch failed behind a default nginx

**Found by** a model testing the clients. With 30,000 ids both clients failed at once, with only "HTTP status 413".

**Cause.** All ids go into one request, at 47 bytes each, and nginx takes 1 MiB.

**Fix.** The body goes in pieces of 1 MB, under a random name. Each gateway gathers what reaches it and answers with what it lacks, so a balancer needs no affinity: the client
sends what the gateway that is furthest along still lacks.

| not built | why |
|---|---|
| Compression | Ids are encrypted, so 100,000 cannot come down to 10 bytes each |
| Several streams behind one listener | They need never have a `progress` at the same position, so no position is exact for all results |

**What failed.** At first an equally short list replaced the best one. With two gateways in turn, each was then sent what the other lacked, for ever. Then a model testing the fix had eight such watches lock each other out: each held room on one gateway, and began
again at another's 429. A 429 now ends no upload that is under way, and a body that rests gives up its room.

**Tests.** `nginx.test.js`, "the widest watch gets through"; `UploadTest` and `upload.test.js` for balancers; `WatchPiecesTest` for the room.

**Cost.** Three query parameters and a 202 in the API. Behind a balancer of `n` gateways, the widest watch takes `4n + 1` requests, and the other gateways hold its pieces for 30 s.

## A full gateway was flooded

**Found by** a model testing the clients. A gateway with no room for the ids refused the last piece with 429 and dropped the body. Both clients took that for a busy gateway
beside the right one, and sent that piece 50 times without a pause, at 10 MB/s each. The listener never heard of the 429.

**Fix.** The answer to a complete body has the header `Nearwatch-Whole`, and such a refusal ends the try. Other 429s are passed over with growing pauses, for 5 s. A client
alone cannot tell the two apart: behind a balancer, "lacks all but this piece" after a 429 is also what a third gateway says.

**Tests.** `UploadTest.aRefusalOfTheWholeWatchEndsTheTry`, its twin in `upload.test.js`, and `ApiTest.aWatchMayComeInPieces`. **Cost.** One header.
