# A leader that is slow, but alive

In [one run](thirty-matchers-and-eight-machines.md), a leader whose host starved it gave acknowledgements of up to 2.8 s for 50 s. Its heartbeats went on, so nobody stood against it.

## Options

The hard part is that an overloaded leader looks the same, and there a hand-over only adds a pause and a leader with cold code.

| Hand over when | Verdict |
|---|---|
| Answers are late | Not built. Under overload the lead would circle |
| The leader takes longer than a follower to apply the same entry | Not built. A leader has more threads on its cores, so that is true under overload too |
| The system reports stolen time | Not built. It sees one cause, on one kind of machine |
| **Answers are late, and the leader carries less than it lately carried on time** | Kept, as `Pace`. An overloaded leader carries more. A new leader has no such record, so when all machines are slow the lead moves once |

It does not replace [the rule for a bad disk](log-bad-disk.md). That compares the same sync on three nodes, so it can act in 250 ms, and a rate needs seconds. The two share the choice of an heir and the hand-over.

## Results

The step `starve` of `LogBenchmark` stops the leader for 110 ms in every 120, for 30 s, at 66,000 posts a second. Each node had one core of a busy machine.

| Build | Until another node led | Posts not acknowledged |
|---|---|--:|
| Before | 21 s, when a pause of its collector brought an election | 671,000 |
| The first rule | 5.5 and 4.3 s | 528 and 0 |
| The rule as it is | 5 and 8 s. In two more tries an election came first, after 5 and 7 s | 0 and 4,752; 0 and 43,164 |

In two runs with 20 s of 720,000 posts a second, far more than the log could take, the rule moved nothing.

## What failed

The first rule judged only whole seconds. The three nodes shared a disk, which stalled for 2 s, and the leader handed over just as it was catching up. The second that is still open now counts too, which makes the rule a little slower.

## What is left

- Acknowledgements still reach 3 to 4 s before the hand-over, since a starved node is slow to do that too.
- A leader that is slow from its first seconds stays.
- A change to writes that cost more for each byte could cause one needless hand-over.

## A second try, at the leader that is late but keeps up

The rule was widened: hand over after 10 s of late answers at under 110% of the usual rate. It caught that leader, and also one that was already at its limit and was sent more (`LeaderPaceTest.norHasOneThatWasAlreadyAtItsLimit`).
Writers hold back what the leader cannot take, so it sees the same in both cases: the usual bytes, all late. The second would get a pause and a cold leader at its peak, so the rule was not kept.


A third rule was worked through and not built: hand over if answers are late while no writer has its 4 MiB outstanding, which the leader can see. It would pass that test, but not mend the run that showed the bug. There 60,000 posts a second waited
up to 2.8 s, which is 24 MB, or the full windows of six gateways. And a few importers that each wait for their answer overload a leader without filling any window.

## The rule that was kept

The second rule, with one more condition: the least wait has not grown by 250 ms in those 10 s. Waits that grow show that more is sent than is carried. `LeaderPaceTest.soHasOneThatIsLateAtItsUsualRate` failed before.

It does not tell the two leaders apart for good. Once the writers' windows are full, the waits of a leader at its limit stop growing too, and 10 s later it hands over. That is accepted: its writers are late already, the pause is at most half a second,
and the heir has no usual rate, so it happens once. The other leader would be late until an operator came. Only the model was run, and not real nodes.

## By the nodes' times

All of the above went with `LeaderPace`. It [kept a leader that was slow before the load came](bug-slow-leader-stays.md). And since the leader grants credit, a full log has steady waits, so growing ones no longer mark an overload.

The second option of the first table is now built, as `Succession`. Each node reports the time by the clock that it takes to apply a byte, over about a second. A leader that has been late for 2 s, while a follower took under two thirds of its time, gives way to such a one.
The figure travels in the heartbeats. Digests would compare exactly the same entries, but need a new format, and a follower that keeps up applies the same second's entries anyway.

The old objection was right. `LogBenchmark`, with one core for each node, in ns a byte:

| | Leader | Followers |
|---|--:|--:|
| 100,000 posts a second, on time, three samples | 2.1; 4.5; 2.3 | 2.0 to 3.9 |
| 400,000 offered, an overload, on a busier host; one sample | 17 | 6.6 |

So in an overload a leader can seem twice as slow, probably for leading alone, and the lead would circle. A node that has given way therefore reports no better than its time as leader, for five minutes. In two runs of 30 s of overload the lead then came to rest.
I first chose one minute, which would have allowed three hand-overs a minute for as long as an overload lasts.

**A hand-over is dear on starved cores.** It paused writes for 0.6 to 1.4 s here, since the heir has never run a leader's code. My first form acted after 1 s of lateness and one comparison, and moved the lead with no fault but the host's.
One pause of the collector stays in the sums for nearly 2 s, so the follower must now be quicker throughout 2 s.

**What the times do not show.** A slow link, or Raft's starved threads, leave the loop's time as it was. So may a busy rival on the same core, since the scheduler favours a thread that mostly sleeps: with the step `hinder`, the leader took 9 ns beside followers that took 10 to 23.
For those, a leader that was on time and has then been late for 10 s lets a follower try that is no slower. An heir that is never on time does not pass the lead on for that, so it happens once.

**I forgot the disk, and real machines showed it.** At full size one log node had a bad disk, and had given up the lead for it. Six minutes later a late leader handed the lead back to it, since it applied entries well and had caught up just then.
It kept the lead for 15 s, and acknowledgements took 9 s. The rule for a bad disk wants one wait of 250 ms, and an heir that is never on time gets no trial.
So each node now also reports how long entries wait for its disk (`SyncWait`). A follower with 20 ms more is no heir, and one with 20 ms less is, unless it applies much more slowly. That was tested in the model only.

A leader with half its cores that still answers on time stays. A hand-over would cost more than it does.
