# Posts that leave, on the page, in the demo and in the walk-through

**Telling "left" from "pushed out".** A result does not say why a match is missing, and a row that merely vanishes shows nothing of the store.

| option | |
|---|---|
| `GET` each missing post | It needs a post token and a store, and a request for each change. Not built |
| Read the reasons from `/v1/feed` | It needs the operator's token, and the whole feed. Not built |
| A match that is missing from within the new radius has left | It needs nothing, and is never wrong about leaving. It misses one that leaves just as it is pushed out, and cannot tell a sale from an edit that no longer matches, so the label is "gone". Chosen |

**`existing` is a box to tick**, and ticked only in the demo. The page could probe for a store, but the gateway's 409 already names the cause.

**`where` is one typed line.** JSON is hard to type on a phone, and rows of name, sign and value would push the list off its first screen. The line refuses `<`, `!=` and `1,000`, where any reading would be a guess.

**The demo's weight.** Single readings over 10 s, on three cores of a busy machine. Before, with 400 posts a second and no store, it took [1.02 cores and 1,911 MiB](web-demo-and-clients.md).

| with two stores and 200 new listings a second | cores | resident |
|---|--:|--:|
| 2 minutes after its start | 1.25 | 2,695 MiB |
| 4 minutes | 0.96 | 2,974 MiB |

I expected fills to dominate, since all 20,000 results turn over each minute. The stores took 0.05 cores each. On two cores, one reading at 90 s had 0.25 and 0.29, and the next, at 140 s, 0.05 again; I did not find out why.

**The take-down button** first looked like one `withdraw` from the page. But the demo's next price cut is a `PUT`, which would bring the listing back, so it goes through the sellers. There it shares a queue with
the first load. The test's two presses took 14 and 29 s in two runs on two cores. With the traffic at most half a second ahead of its answers, one run took 10 s.

**Found on the way.**

- `subscriptions({ owner: user.id })` with an undefined id would have listed everyone's searches, in the one loop whose job is to delete what it lists. An `owner` that is present and no string now throws.
- A proxy's 404 passed for the cluster's, in the page's Stop and also in `livePost`. Errors now have `unknownId`.
- The demo's paths were read as Latin-1, so an id with an `é` could not be taken down.
- The demo's test waited for a badge containing "healthy", which "not healthy" does.
- A subscription's id and a match's position identify a repeat, but are the wrong key for an alert: a renewed expiry is a new position, and two searches find one listing. The walk-through uses the user, the listing and the price.
