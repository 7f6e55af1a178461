# A sceptical reading of the safety-critical code

The feed, routing, matcher, delivery and gateway code was read for wrong answers and lost data. Raft's start gate and the
engine's index were not. No wrong answer was found. Each fault below has a test, and all but the last were seen to fail
before the fix.

| Fault | Cost | Fix | Test |
|---|---|---|---|
| A merge landed when no matcher had both parents | **The group was lost** | Keep the half, and fetch the other | `HalvesTest` |
| After `--without`, a matcher whose checkpoints knew a lost plan ignored the surviving one, of a lower version | It took no copies until the versions caught up | A plan from past a leap is always taken | `LeapTest` |
| A matcher at its cap refused watches that were failing over | Their streams ended | They may go to twice the cap | delivery's `OverloadTest` |
| One group's crowd refilled a congested link at each round's end | Other groups' held watches starved | Held results follow as the link drains, groups in turn | delivery's `OverloadTest` |
| Only silence moved a matcher off its router | Its copies lagged without limit | Old ticks prompt a trial of another | `RoutesTest` |
| A batch that swelled past the gateway's budget | 429 for ever, within the limits | Swollen lines wait as JSON, and go 1 MiB at a time | gateway's `OverloadTest` |

## Half a merge

The planner merges only groups that are durable on all holders, but its knowledge is a second old. If each holder loses a
different parent in that time, or both survive only on matchers that the plan has dropped, every subscription still has a
copy, and yet each matcher gave up its half.

Sending the half as of the merge would be wrong: its receiver would follow the feed from past the plan record, and the parent
would never retire. A plan record is a tick of its own, so the half is also the parent's exact state one position earlier. It
is sent as that, in the ordinary fetch, and the receiver meets the merge in the feed. No format changed.

A split needs no such care, since one copy of the parent is enough.

## A slow disk on the leader

Three real log nodes, with `fsync` and `fdatasync` delayed on the leader by a preloaded library, and one writer for 7 s. One
run each, on a shared machine. Nothing failed and nothing was lost. This is a measurement, and no test repeats it.

| delay of a sync | writes | median | worst | leader |
|---:|---:|---:|---:|---|
| none | 322 | 17 ms | 96 ms | stays |
| 100 ms | 35 | 204 ms | 228 ms | stays |
| 500 ms | 445 | 11 ms | 581 ms | hands over |
| 2 s | 519 | 11 ms | 459 ms | hands over |

A disk just under the 300 ms threshold thus keeps the lead, and a write costs about two of its syncs. Appends to the feed's
own files run on the loop, so a disk that blocks in `write` stalls the node, and that was not measured.

## A gateway cut from the leader alone

It refused writes and failed `/readyz`, while its streams went on and nothing was wrong. It now reaches the leader through
another log node, and `CutFromLeaderTest` covers it.

## Left as it is

- A crowd whose round is more than its link can carry before the next change gets results, but no `progress`. A watch in the
  crowd's own group waits for one pass over the crowd.
- If `--without` loses positions at which both copies of a group took their checkpoints, that group answers 503 for good.
  Replaying it from birth would work only where the log is untrimmed and the group has no parents.

A wrong guess: the first test of the congested link passed on the old code. Its burst waited for a tick number, and the feed,
with nothing else written, never got there.
