# A write that a client had given up undid its later ones

**Found by** a tester of the clients, with default settings and a proxy that held requests for a minute.

**How it showed.** A put failed as passing. The same client withdrew the post, and got a receipt. Then the proxy delivered the put, and the post was live again: 6 cases of 6, in both clients.

**Cause.** The log had never seen the put's key, and its date was good for 8 million positions.

**Fix.** Every try names a source that is the client's alone, which costs the log nothing until it is claimed. After giving up a post, put or withdrawal in doubt, the client claims that source before it sends another. If the claim fails, so does that write. A client that is fenced under its own source, as after a restore, takes the position from the refusal and goes on, since nobody else claims it.

Naming the keys that were given up, in the later write, was the other option. It needs memory for each such write, without end, in a client that may give up 100,000 at once.

A write under a `Claim` is outside the client's source. Giving one up spends the claim, and its later writes fail unsent.

**The first fix had two holes**, which a tester of writes found. Spending a claim did not protect the client's writes outside it. So that source is claimed too, unless somebody has since. And the client forgot its debt when the cluster could not fence yet, so a try could outlast `finalize`. It now asks again before each batch.

**Cost.** One header, and one claim after a failure. A proxy must pass on `/v1/sources/`. Until the upgrade is finalized, nothing is fenced, and a client that has given a write up makes one more call for each batch.

**Tests.** `both-clients.txt`, and `LateWritersIT` on a real cluster. That also holds back the first try of a put that changes nothing, to show that the log keeps its key too.
