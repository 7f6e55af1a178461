# A single server

An empty `up` took 16 processes, 4.0 GB, a whole core and 38 s. The aim for a small site was one process: empty, 500 MB, ready in
5 s and 0.05 of a core at rest; and 200,000 searches with 100,000 listings at 100 writes a second in 1.5 GB, with a p99 of 50 ms.

Every figure here is one run, on two cores of a 32-core AMD EPYC virtual machine whose load average was 75 to 120, at the lowest
priority. A quiet machine was never tried.

## The design

One node of each role runs in one JVM, each on its own loop, with a cluster's classes. Three things differ.

**The log commits by a sync of its own** (`SoleConsensus`). Ratis with one member, or three in one process, was not built. It
needs ports, and its start gate has nobody to ask. `Consensus` was already an interface, and a sole member already vouched for itself.
The log makes 13 entries a second at rest. Those have no writes, so they are applied at once and written only with the next
that has some. They cannot be left out, since a subscribe's lane depends on the ticks before it.

**Links are Unix sockets in the folder** (`FolderSockets`). Links in memory would have left `backup` no way in, and a tunnel through
the API would have put the internal protocols on the public port. With sockets `backup` is unchanged, and the folder's mode stands in for
TLS. The price is a path of at most 84 bytes.

**The roles divide the heap** (`RoleHeap`). With `-Xmx1g`:

| Matcher, store | Outcome |
|---|---|
| 35%, 33% | 125,000 searches with a `k` of 20 and alerts took 83% of the matcher's room, and 29% of the store's |
| 50%, 24% | The searches of `bench alerts`, a fifth with areas, filled the store's room at 187,000. I had tuned to one workload |
| 45%, 30% | Chosen. Those 200,000 fit |

With `-Xmx300m` and the first shares, subscribes got 429 at 20,564 searches, and the server went on.

## A damaged tail

The first version took any unsound end of the last file for a frame that a power cut had torn. A test flipped a bit there after a
`kill -9`, and the server started healthy, without that write. A zeroed last page lost 15 to 24 writes. My own test had damaged
only frames that others followed.

Now an empty file is renamed after each sync, to say how far that went. It needs no sync of its own, since it may be late but never
early. A gap before it stops the start. To restore yesterday's backup for the loss of one second would be worse than the fault, so `recover
--drop-damaged-entries` goes on with a leap. Damage together with a power cut can still pass for a torn frame.

`SoleConsensusTest` cuts the power in the middle of any disk operation. `SinglePowerCutIT` runs the whole server on ext4 in an image,
kills it, and goes on from a copy of the image, which lacks what was only in the page cache.

## At rest

Millicores over 20 s. The four servers of each table ran side by side, so compare only within one.

| | After 1 minute | After 3 | Of that, the loops |
|---|--:|--:|--:|
| As shipped | 102 | 82 | 54 |
| No optimizing compiler | 84 | 80 | 69 |
| Its thresholds 20 times as high | 128 | 102 | 83 |
| No tiers | 168 | 109 | 83 |

| | After 1 minute | After 3 | Wake-ups a second |
|---|--:|--:|--:|
| As shipped | 113 | 80 | 473 |
| No timer shorter than 100 ms | 93 | 74 | 309 |
| All roles on one loop | 104 | 81 | 271 |
| Both | 109 | 72 | 189 |

I expected wake-ups to be the cost. But 60% fewer saved a tenth, and both changes would cost latency under load, so neither
was kept. Each was one line in `EventLoopAdapter`. A profile had a third in the compilers, and no other cause over 7%: select 6%, the
store's review 5.5%, heartbeats to the log 5%, the planner's round 5%. It is cold code that runs a few times a second, and so is
compiled only after many minutes. Left alone, the server took 51 millicores after 20 minutes and 38 after 32.

To halve that from the start, all heartbeats and the timeouts that rest on them would have to slow down together. That is not built.

## Memory and the start

- On a machine of 128 GB the default heap was over 32 GB, so the class archive went unused. Keeping to compressed pointers took a start from 9.7 to 7.1 processor seconds, on four cores at a load of 390.
- At rest the young generation grew, to 421 MB in all after three minutes. With it held to 64 MB and the native heap trimmed, that was 293 MB, and 356 after half an hour. The two were not measured apart.
- The warm-ups of a cluster's nodes are left out. The vector module cannot be, since the router has no scalar twin.
- A restart soon after a bulk load takes 16 to 20 s, and once over a minute, on a third of a core at a load of 310. I did not find out how that divides between replay, the alerts' index and cold code.

## The Dockerfile

No container engine was at hand. Its `COPY`, `ENV`, `RUN`, `USER` and `ENTRYPOINT` lines were carried out in a root made by `debootstrap
--variant=minbase bookworm`, with Temurin 25 copied in, under `chroot` and with a network namespace of its own. It made its keys,
listened on one port, took a put over TLS, was backed up, stopped on TERM and kept the put through a restart. The base image was never
pulled. The root must be a mount point, as a container's is, or Java finds no file store.
