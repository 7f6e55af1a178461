# Losing the log's leader at peak

On separate machines, at 66,000 records a second, a lost leader stopped writes for 5 s, and the node took 35 to 50 s to return.

## Reproducing it

    java -Dtls=true -Dcores=2 -Drivals=3 -cp TEST_CLASS_PATH org.nearwatch.raft.LogBenchmark DIR 26 TICK \
      66000 240000 240000 240000 240000 240000 240000 240000 66000 66000 rivals 66000 power 66000 power 66000 power 66000 blackout

Each node has two cores of an AMD EPYC virtual machine, which it shares with three busy loops and with other work. The early steps fill the retry window and the retention. `power`
freezes the leader, and starts it again 15 s later with nothing in the page cache. The disk was not slowed.

The old code gave pauses of 0.66, 0.81, 1.17 and 1.88 s, and returns of 39 to 51 s. The longest pause had the pattern seen on the real machines: the winner stepped down after 0.6 s, and a second election followed.
We did not get 5 s.

## The causes

| Cause | How we knew | Cure |
|---|---|---|
| A leader stepped down when its one live follower was 300 ms late | Ratis's log | It waits 1.5 s, unless both followers fall silent together. Only those two together could replace it |
| Ratis's links used the JDK's cipher, which is slow until compiled | The other links had left it for that reason | BoringSSL. Its own gain was not measured |
| A start checked 1.4 GB of feed, and rebuilt the retry keys one cache miss at a time: 3.1 s of processor time | Profile | Old ticks are checked when first read, or within a minute. Keys are loaded in batches: 1.3 s |
| A start read 256 MiB of Raft log twice: 1.1 s | Profile | It deletes all but the last 16 MiB unread: about 0.2 s |
| By then the leader had purged what the node needed, so it copied the feed and **started over** | "copying the feed" in two of four returns | Running nodes keep 1 GiB, which is two minutes |
| Meanwhile the leader told it to copy in a tight loop, which took a fifth of a core on the returning node | Profile | One notice in 50 ms |
| The leader read and encoded up to 4 MB for every try at the dead node | Its next index kept rising in the log | A silent follower gets only heartbeats |
| A late answer ended the leader's sender during the catch-up | `updateIncreasingly` in two returns, which took 25 and 42 s. [An earlier entry](log-write-pauses.md) left this open | The index is raised to the greater of the two |

## Results

Single runs, beside other work. The load average on the 32 cores is given because it matters.

| Build | Load | Longest pause of writes, s | Return, s | All three restarted: until writes, s |
|---|--:|---|---|--:|
| Before | 10 to 40 | 1.17, 0.66, 1.88, 0.81 | 39, 47, 51, 49 | over 15 |
| Most cures, ticks of 10 ms, with a profiler | 33 | 1.00, 0.73 | 27, 29 | 19 |
| All but the last cure, ticks of 20 ms | 45 | 0.91, 0.97, 0.78 | 18, 21, 25 | 18 |
| The same, and packed entries | 40 to 90 | 1.03, 1.25, 1.07 | 22, 25, 42 | not timed |

No loss of a leader after the first row brought a second election or a copy of the feed.

## What is left

- **The return misses its aim of 15 s on cores this busy.** It costs about 24 s of processor time, and 9 of those are the compilers'. Loading classes takes 1.3 s. The next thing to try is the JDK's ahead-of-time cache,
  which needs a training run on each machine.
- **The pause is about 1 s, with no margin.** One of 1.03 s was 0.3 s of silence, 0.1 s of voting, 0.3 s until the first commit, and 0.3 s of resending. The last two are mostly code that a follower has never run.
- A node that catches up still has collector pauses of up to 0.5 s, while Ratis caches entries faster than they are applied. It is not ready then, so nobody waits for it.

## Wrong guesses

- We blamed those pauses on the retry keys being copied out of the young generation. Moving the keys into regions of their own did not end them.
- We thought of making a copy of the feed the usual way to return, with a short Raft log. But the node must open its copy before the leader purges past it, and at 360,000 posts a second 64 MiB last 1.3 s.

## A killed leader

Its kernel resets its connections, so the followers know at once. But they heeded only a stream that was closed in good order, as by a leader that steps down, and sat out 300 ms of silence. A reset now counts too.
On six cores at light load, the worst write took 0.44 and 0.52 s with this, and 0.52 and 0.63 without. A reset from a leader that lives costs one pre-vote, which the others refuse. A frozen leader, or a machine without power, sends no reset.
