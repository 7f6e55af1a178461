# A single server

An empty `up` took 16 processes, 4.0 GB, a whole core and 38 s. A small site wants one process.

One node of each role runs in one JVM, each on its own loop, with the classes of a cluster. Two things differ: the log
commits by a sync of its own (`SoleConsensus`), and links are Unix sockets in the folder (`FolderSockets`).
