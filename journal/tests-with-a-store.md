# Fault tests with a store, and on busy cores

## The problem

`up` starts a store, but the tests' `Cluster` added `--stores 0`, so about half of the real-process classes never met one. Several also asserted the machine's speed.

## What the store found

We expected bugs, and found none. Nineteen classes or cases were run once with two store nodes, each on three cores of a 32-core machine at a load of 55 to 120. Eighteen passed.
`FullMatchersIT` failed on its first figure, over 80,000 subscriptions in 256 MiB, which is that of subscriptions without spares. It stays without a store.
Most of these loads only add posts, so edits, withdrawals and expiries under faults still rest on the classes that had a store before.

The longest were `CrashIT` (412 s, and now split), `OrchestratorIT` (326), `BadDiskIT` (273), `BackupIT` (234) and `AimedKillsIT` (222).

## Waiting for health

| Option | For and against |
|---|---|
| Wait longer | Cores that cannot keep up never will |
| Pause the load | It holds on any machine. But nodes would then catch up at rest, and the bugs are in catching up under load |
| **Halve the load every 20 s, to a sixteenth** | Chosen. A machine that keeps up runs the same test as before, and a cluster that is never healthy while written to still fails |

## "No call fails"

The product gives up on a write after 4 s, so a stalled disk failed `RollingRestartIT` and `FloodIT`. `RestartInTurnTest` bears nothing, in simulated time, but it has no Ratis and no HTTP.

| Option for the real tests | For and against |
|---|---|
| Bear every time-out, unless a property says that the machine is quiet | Tried first. Nothing set the property, so a handover or a gateway's stop that hung would have passed. These tests had found bugs by a single 503 |
| Bear none | It fails whenever the machine stalls |
| **Bear a time-out within 10 s of a stall that the test has seen for itself** | Chosen. A stall is 60 ms for 20 ms of work and one sync. The first limit, 300 ms, was too high: on crowded cores at a load of 170, that work took 22 to 73 ms. A machine that never stalls runs the strict test, and one that always does runs the first option |

## Both choices were taken back

They loosened fault tests, which the project does not do. See [the second check](loosened-checks.md#changes-since-050).
