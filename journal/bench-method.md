# A load generator whose figures can be believed

## The problem

Freshness is defined by the true result: a sample exists for each post that *should* have changed a result. So the
measurement needs the brute force, and the brute force needs every post with its position. At full size the posts are
sent from a dozen small machines that cannot talk to each other, whose clocks differ by tens of milliseconds, against a
target of 200 ms.

## Decisions

Only the chosen option of each was built. The others were rejected on arithmetic, which is given as such.

**Record now, judge later.** Checking during the run would need each machine to tail the whole feed as JSON (60,000
posts of 200 bytes: 12 MB/s, and the parsing), and would take the order of posts from the system under test. Instead
item `n` is a pure function of the seed, a report keeps only "numbers `n` to `n + c` got positions `p` to `p + c`", and
the merge makes the posts again. A run on one machine is the same code with one report.

**No cleverness in the report format.** The plan was hand-written varints and deltas between results. JSON in gzip, with
only the progress events stored as differences, turned out small enough. What does matter is the number of traced
streams: at 20 progress events a second, tracing 5,000 subscriptions on 5,000 connections would be 30 million entries in
five minutes, so checked subscriptions are packed onto about 400.

Measured on made-up reports of the full size (12 shares, 40 million subscriptions, 300 s of loading and 300 s of traffic,
4,882 checked subscriptions, 300 matchers; no feed pieces or read timings), on 8 threads of a shared 32-core machine, with a
2 GB heap, one run each:

| posts a second | words | writes | reports | merge |
|--:|---|--:|--:|--:|
| 60,000 | `1/(i + 10)` | 61.6 million | 14.7 MB | 12 s |
| 240,000 | `1/i` | 115.6 million | 16.4 MB | 106 s |

The second row is slow because with `1/i` about ten times as many pairs of post and subscription share a word. Pruning by
place would fix that, and was left out on purpose: it is the very thing that is being checked.

**Shares meet through the cluster.** A fixed time for loading must be guessed: too short spoils the run, and too long pays
for hundreds of idle machines. Instead each share posts a word of its own when it is ready, with a proposed time, and all
take the latest. The same meeting at the end keeps a share from closing its streams while another still retries a write.

**One clock.** HTTP's `Date` has whole seconds. Comparing positions between shares bounds the offset only to an
acknowledgement's time, which is the size of the thing measured. So the gateway puts its milliseconds in a header, and each
share takes the shortest of 100 round trips, before and after the run.

**Newcomers are watched at once, and the opening counts.** A stream's list is fixed, so newcomers need new connections.
One a second would add up to a second of the bench's own making to exactly the subscriptions that change most. One for each
batch, kept open, would leave 5,000 after 200 s. So each batch gets one, and those are folded into one every 2 s, make before
break. Posts that arrive before the first result stay in the headline, and are also shown apart as "joining".

**A frozen gateway is found by probing, not by a time-out on writes.** A time-out short enough for "writes resume within
1 s" would double the load on a cluster that is merely slow. A gateway is left only if another has been ready 0.6 s more
recently. At first that rule was always on, which was a mistake: in the first run against real nodes, on a machine with
more than twice as many runnable threads as cores and no fault at all, the bench gave up on 225 batches and 225 streams and sent
26,660 writes again. Now any successful answer counts as a sign of life, and the rule applies only with `--faults`.

**Refusals are excused by a flag, not by the cluster's own health.** An overloaded cluster calls itself unhealthy, which
would have excused just the refusals that the gate is there to catch.

## How the checker is checked

`BenchCommandTest` runs the whole bench against a stub with a third distance formula, and plants nine bugs in turn: missed
posts, results held back behind a progress, wrong text, stale reads, a progress that goes back, a doubled write, a lost one,
a missing end and a refusal. Each must fail the gate under its own name.

Against real nodes, three shares over TLS (30,000 subscriptions, 2,000 posts a second, a surge that leaves again) ran through
a gateway frozen for 6 s and a killed matcher. The gate passed on 122,027 events of 4,448 subscriptions, the slowest
acknowledgement took 695 ms, and the clocks' bound was 4.6 ms, on a machine with three times as many runnable threads as cores.

## Limits

- A lost or doubled write outside the feed pieces that are read back shows only if its position is given out again, or if
  it enters a checked result. A lone share also reads the last 1,000 gaps between acknowledged positions, which is where a
  double must stand; with several shares the gaps are only counted.
- A client cannot see which subscriptions were moved, so that class is by time.
- Order across machines is not checked: a read is held to what its own share has seen.
