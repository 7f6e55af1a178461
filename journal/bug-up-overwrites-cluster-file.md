# `up` overwrote the operator's cluster file

**Found by** a model testing the operator's tools.

**How it showed.** `up --cluster DIR/cluster.json --dir DIR` replaced the file while the nodes were reading it.

**Cause.** `up` lists its processes in `DIR/cluster.json`, which is also the manual's name for a cluster file.

**Fix.** It replaces only an earlier list. Otherwise it says so, and goes on without one, since only tests and benchmarks read it. Comparing the path with `--cluster` would have missed a plain
`up --dir .` beside such a file. Another name for the list would break the programs that read it.

**Test.** `MachineTest` in `cli`, which failed first.
