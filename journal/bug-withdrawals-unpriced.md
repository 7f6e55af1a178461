# A heap of withdrawals delayed everybody

**Found by** `market` with 200,000 withdrawals at once, after which [others were 3.8 s late](market-surge.md).

**Cause.** Removals went past fair shares, "since they take work away". But a withdrawal takes its post's whole way through routers, matchers and the store.

**Fix.** A request with several withdrawals is priced and waits like any other, on an account of its own, so it still passes its caller's posts. A single one, and unsubscribes, never wait.

**Test.** `SurgeSharesTest.aHeapOfWithdrawalsDelaysNobodyElse`. The other caller waited 9.1 s and had 92,000 posts refused. It now waits 0.7 s, and nobody is refused. The real run was not repeated.

**Cost.** A large batch of withdrawals can get 429 for its last lines.

**Not built.** Charging the fills that follow. A result knows only the tick in which it became short, so a mass expiry would be blamed on whoever withdrew meanwhile. And spreading withdrawals out makes more fills, since a result needs one however many posts it has lost.
