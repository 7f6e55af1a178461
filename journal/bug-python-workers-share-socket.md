# Under uWSGI the Python client gave one user another's answers

**Found by** a tester of the clients.

**How it showed.** A site made one call at import, and uWSGI then forked four workers. They all used the parent's idle socket, and read each other's answers: lists of searches, read tokens and ids. 42 to 70 of about 8,000 answers were wrong, with no error.

**Cause.** The client learnt of a fork only from `os.register_at_fork`. uWSGI forks in C, and by default runs no such hook. The workers also shared one source for fencing.

**Fix.** `PerProcess` keeps the idle connections and the queue under the process id, and the hook is gone. The same mistake was in streams, even under `os.fork`: parent and child each read a part of one socket. A child now resumes on a connection of its own, and its `close` leaves the parent's alone. If another thread was in the middle of a read at the fork, the state may be half changed, and the child gets an error.

The child keeps its parent's objects instead of closing them. A daemon closes all descriptors after its fork, and a late `close` would hit a file that had since got the same number.

**Cost.** One `getpid` for each write or call. A child holds its parent's idle sockets open, unused.

**Tests.** `Forks` in `test_interruptions.py`. Both failed before. With uWSGI 2.0.31 itself, all 5,091 answers were right afterwards.
