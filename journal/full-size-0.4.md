# 0.4.0 at full size

## The questions

One machine of 32 cores carries `tidewell` with 1 million subscriptions, at the full rate of posts. It cannot answer these:

1. **What sets the wait and the cores at 40 million, with a million watched over TLS?** 0.3.0 had a p99 of 639 ms on 12.3 cores, against 170 ms on one machine. Groups, links and watches are all some tens of times more.
   The smallest cluster that answers it is the manual's eight machines, with four for the load.
2. **What does a lost machine cost in the middle of a surge, and a power cut of all?** A killed process closes its sockets and keeps its page cache, and its work moves to the same cores. The same eight answer it.
