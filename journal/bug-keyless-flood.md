# Without keys, a flood of short posts delayed the others

**Found by** the model that [pooled keyless connections](shares-without-rivals.md), which left it open.

**How it showed.** Beside 64 connections of short, dear posts, another connection was 1.2 s late for good, and 2.5 s after the flood's first 8 s.

**Cause.** Connections whose writes are of like length are one writer, so that a program is not paced for its own sake. So the flood had a lone writer's aim of 0.8 s, and the other connection queued with it.

**Fix.** What tells a flood from a surge is that its requests wait. A connection that has been held for a second is greedy for the next eight. Greedy and other connections are two writers, which brings the aim to 120 ms, and half of their pool's room is sure for the others.
The other connection now waits 222 ms at most. A bulk load whose connections all wait is still one writer.

**Wrong guesses.**

| tried | what happened |
|---|---|
| A pool of their own for the greedy | The first pool forgot the price. Each connection that came back to it was charged half, and a third caller waited 560 ms, where it had waited 190 |
| One request in good time clears a connection | A cleared one has half of the room to itself, so all its requests are in good time. The other connection waited behind it: 544 ms |
| The same room for the others as for the whole pool | The debts reached twice the budget, and the lag stayed over 1.5 s |

The second row's trap is there without any clearing, for a connection that is lucky once. So a held request that is larger than the sure half also makes its connection greedy, if others in its pool are.

**Tests.** `FairShareTest.withoutKeysAFloodOfShortPostsDelaysNobody` and `withoutKeysAFloodOfShortPostsIsMetWithinEightSeconds`.

**Cost.** A keyless program that is so far over capacity that some of its requests wait a second, and others do not, is paced like two tokens. That has cost a bulk load up to a third of its speed.

**Left.** In the flood's first second nothing is priced, and each of its connections has its own trust. The other waits 4 s, once.
