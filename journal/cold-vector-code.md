# Cold vector code stalled matchers for seconds

## How it showed

On a busy machine, a fresh cluster missed the 2 s promise in its first seconds only: stalls of 2.1 to
8.5 s in three runs of three, at 3,000 writes a second. Routers kept up. In thread dumps of the
matchers' loops, 33 of 43 busy samples were inside the two vector scans.

Timed alone, a pair of scans took 40 µs before the optimising compiler had seen it, and under 0.5 µs
after. The Vector API allocates an object for every operation until then. On a starting node that
compiler's queue is long, and the stall itself makes more work.

## Options

| Option | Finding |
|---|---|
| Scan with the scalar twin until a background thread has warmed the vector one | Not built: a second thread and a switch inside logic that is otherwise single-threaded |
| Compiler flags that make those methods compile first | Not built: they depend on the JVM's tiering rules |
| Run the scans hot before the node joins, while the compiler's queue is empty | 0.7 s added to a matcher's start. The same check then had a worst wait of 0.8 and 1.25 s in two runs |

The last was kept, as `WarmUp`. A restarted matcher gains as well, since its replay starts hot.
