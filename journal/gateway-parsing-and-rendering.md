# What a gateway spends on a line and on an event

**Problem.** One core should take 100,000 batch lines a second and write several hundred thousand events, and a 16 MiB batch must
not hold up streams. Every figure here is from a shared 32-core EPYC at a load average of 20 to 130, so read ratios, not digits.

## Choices

- **Parse as the bytes arrive**, a line at a time and at most 128 KiB a turn, on the HTTP loops. Gathering the body first would
  need a 16 MiB buffer and then one long pause. With back-to-back batches of 15.9 MB, the gaps on a 50 ms stream had a median of
  53 ms, as without them; the longest were 84 and 159 ms in two rounds, against 62 and 58 ms. Only this form was built.
- **Store JSON, not values.** A record's body holds its strings already escaped, and `data` as it was spelled. So long numbers
  survive, and a match is rendered by copying. One canonical escaping also lets the log recognise a retry by its bytes.
  A text that equals its words is stored once: the workload's post is 191 bytes of JSON and a 131-byte record. Text with
  capitals or punctuation is stored twice, so real listings will be larger.
- **Render a post once.** All of a match but its distance is kept with the post, which is why `distance_m` comes last.
- **Streams end with their connection** and are not chunked. An event is then one buffer, and HTTP/1.0, which nginx speaks by
  default, needs no second path. Through nginx 1.22 with a bare `proxy_pass`, two streams outlived 130 idle seconds, and a post
  then showed on both within 0.15 s. **Superseded** by [gateway-http](gateway-http.md).

## One core, no sockets (`bin/nearwatch bench gateway`, medians of two runs)

| stage | a second |
|---|--:|
| Post lines: parse, check, split, encode, hash, answer | 287,000; 316,000 |
| Subscribe lines, with the id sealed | 283,000; 264,000 |
| The plain rival: a line to a JSON tree and back, and nothing else | 467,000; 358,000 |
| Delta events of 480 bytes, each post new | 1,400,000; 1,240,000 |
| The same, each post in ten results | 2,170,000; 2,610,000 |
| Whole events of ten matches | 870,000; 642,000 |
| Ids opened for a watch | 963,000; 923,000 |

The tree alone would cost about as much as the whole streaming path, but would have met the goal too. Exact `data` is the
stronger reason for streaming.

## A real gateway process

Work for each second of its CPU time, compiler threads left out, in the last two of four rounds of about 5 s. The load was an
ad hoc script: batches of 1,000 lines on 8 connections, and 50,000 subscriptions on 50 delta streams.

| | plain | TLS on the API and between nodes |
|---|--:|--:|
| Batch lines | 179,000; 244,000 | 215,000; 226,000 |
| Events, at about 115 MB/s | 202,000; 210,000 | 231,000; 179,000 |
| Single posts, 200 connections (an earlier run) | 8,900; 9,200 | not run |

- The cost of TLS is below this machine's noise once warm. Its first round of events was 2.7 times dearer than plain's.
- Events fall short of the goal. Rendering is about a tenth of their 5 µs; the rest is delivery's bookkeeping and sockets,
  and was not profiled.
- A single post costs over twenty times a batch line. Each one crosses threads twice and is its own request to the log.

## Single posts and events, profiled

The 9,000 did not hold up. With `wrk` on 400 connections, the unchanged path took 29,000 to 36,000 single posts for each second of
CPU time once warm, at a load average of 49.

| share of a core, at about 20,000 posts a second | the node's loop | HTTP threads | posts for each CPU second |
|---|--:|--:|--:|
| each post its own request to the log | 19.5% | 47% | 29,000 to 36,000 |
| gathered for 2 ms while they come thick | 9.7% | 45% | 32,000 to 36,000 |

So gathering halves the cost on the one loop, which streams share, but the total is within the noise. Two fifths of the HTTP threads'
time is the write of the answer, which only batches avoid.

In a surge of about 70,000 events a second, a third of the gateway's time was the kernel's writes, at a few events each. On the loop,
growing a buffer for each stream took 5% of a core and timing freshness 2.6%. Rendering a turn into one shared buffer, and timing one
showing in 16, took the loop from 38% to 34 or 35%. The cost of an event is otherwise unchanged.
