# Resident memory rises to the heap's limit

**Found by** the [soak](soak.md). **It is no leak**, and nothing was changed but the manual.

The rise is heap that the collector touches for the first time, so it ends at the limit that the operator set. What lies outside the heap was flat from minute 22. It is the JVM itself, and what sockets have yet to send.
That had no bound over all links on matchers and routers, and [now has](bug-buffers-outgrow-small-heap.md).

Under a bulk load until refusal, matchers with heaps of 256 MiB peaked at 374 MiB resident, gateways at 294 and routers at 262. The default heap of 65% of the machine, a quarter of that for sockets and 240 MB fit
in any machine of 1.3 GB. The manual says to set the heap on a smaller one.

Giving heap back would lower the mean and not the peak, which is what ends a process, and it lengthens pauses.
