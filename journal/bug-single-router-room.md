# A small single server refused subscribes, and never said that it was ready

**How it showed.** `SingleCrashIT` and `SinglePowerCutIT` sometimes gave up waiting for a restart. The server said all along that its router's heap was full.

**Causes.** There were two.

- The router has 5% of a single server's heap, and left 32 MiB of that for [a process of its own](bug-tiny-router.md). Under `-Xmx512m` its table had 3 MB. A gateway prices a batch as if every spelling of every keyword were new,
  so 400 subscribes can cost that much by themselves. The tests' words are random, and have from 3 to 34 spellings, so only some runs met it.
- `up` waited for `healthy`, which a cluster is not while it refuses subscribes for room. A client that kept retrying so kept it from ever printing `ready`.

**Fix.** In a single server the table has half of the router's part, as it has in any large heap. The ticks in hand use the spare room that all roles leave. `up` prints a lack of room, and does not wait for it to end.

**Wrong guesses.** That a crashed job had left its load on the same ports, since groups were splitting "before the test had sent anything". The log was that of a restart, under the test's own load. And that a recent change of the
roles' shares had done it: the router's stayed the same.

**Tests.** `RouterHeapTest` and `MachineTest`.
