# Draining, replacing and restarting

## The problem

`POST /v1/nodes/{name}/drain` only set a flag. Nothing said when the node could stop, and a drained log node went on
leading, so stopping it cost an election.

## Who decides that a node may stop

The command line could have worked it out from `/v1/plan` and `/v1/cluster`, but then every other tool would need the same
rules. They are one function, `Draining.obstacles`, and the gateway publishes its answer.

A stopped node looks well for 2 s, so `systemctl restart x && nearwatch status --wait` could return on the old process's
last word. Every wait therefore needs its condition to hold for 3 s. The first version of `bin/soak` fell into just this
hole, and timed a log node's restart at 281 ms.

## A log node on a new address

Nodes take the log's addresses from the cluster file, once. Having them follow the plan's members would save a round of
restarts, but changes every client of the log, and a restarted node needs the right file anyway. It was not built. The one
danger is that the new node leads while gateways cannot find it, and a drained log node now hands the lead away. So the
procedure drains it until the others have been restarted.

## What was run

One shared 32-core machine at a load average of about 45, with TLS and tokens on. `bench --faults` held 50,000
subscriptions, 2,000 posts and 200 subscribes a second for 420 s, with `retention_bytes` at 1 MB so that the log had been
trimmed. The times include starting the command and its 3 s wait.

| step | seconds |
|---|---|
| Add a matcher, until healthy (it had 20% of the copies' subscriptions 10 s later) | 10 |
| Drain a matcher of about 30,000 subscriptions | 6 |
| Kill the log's leader and replace it on an empty disk, same address | 9 |
| Drain the log's leader; replace it on a new address | 6; 9 |
| Drain, restart and undrain a gateway, router, planner, matcher or log node | 14 to 20 each |
| Restart a matcher undrained, until healthy | 10 and 14 |

The gate passed. Over 1,008,000 writes there was no 429 or 503; three requests met a stopped gateway and went to the other.
The slowest acknowledgement took 557 ms, when the leader was killed, and the worst freshness was 612 ms.

A second cluster, started with six `up --cluster --host`, went through the three rounds of a certificate rotation while
3,566 posts were all stored. Then two log disks were deleted; `--without` brought it back with its results, at position
2,199,023,255,555. Writing the rotation down showed that Raft's port read only the first authority in `ca.crt`.

The systemd unit has passed `systemd-analyze verify`, and has never been started by systemd.

## "SSLProtocolException: Unexpected exception"

Seen twice on a start across six machines, both times on the accepting side. The JDK's engine wraps one thing in those
words: a two-byte alert in clear text, read when it already expects handshake keys. A dialler that gave up on a slow peer
closed through Netty's `SslHandler`, which said goodbye before it had any keys. A test with a server that never answers
shows the bytes: `21 3 3 0 2 1 90` (user_canceled) and `21 3 3 0 2 1 0` (close_notify). Nothing was lost, as the link was
being abandoned. Hiding the warning would also have hidden real TLS faults, so a link that fails now closes beneath TLS.
