# The leader's slow clock stopped all expiry, in a healthy cluster

**Found by** a tester of the store, on real processes.

**How it showed.** With the log leader's clock ten minutes slow, a post was still in a result 25 s after its `expires_at`. There was no problem or warning.

**Cause.** The sweeper went by the least of three clocks, and judged its own lateness by the same time, so nothing was ever due.

**Fix.** It goes by [the time of most hosts](time-by-most-hosts.md), and `problems` names each node that is over 1 s from that. At 2 s, a clock could have used up the whole promise and still passed.

**Tests.** `WrongClocksTest`. The simulation had hidden this: it skipped its check of expiries in any run with a clock jump, and judged "early" by the leader's clock. It now sets the clocks right at the end of a storm,
always checks, and judges by the true time. It excuses only as much as two hosts' clocks have both been ahead.

**Cost.** A cluster whose clocks are over 1 s apart is no longer healthy, so `status --wait` and `undrain` wait until they are set.
