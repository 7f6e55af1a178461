# A matcher's engines on three threads

**Problem.** In `catalogue` and `market` eight matchers' loops were full, while half of 32 cores stood idle. A step's engines took their turns one after another, so the wait grew with their sum.

| option | |
|---|---|
| More matchers on the machine | Each gets its own ten to twenty groups and nearly every listing, so the work grows too |
| A loop for each few copies | Routes, delivery and files would all have to be divided |
| **The loop shares out one step's engines, and waits** | Nothing outside the step sees a thread |

Engines had three things in common. Each thread now has its own picks, and a twin of the batch with its own notes. The room for trails is an atomic counter. Meters are updated under a lock.

A step is shared only if the last one's engines took 5 ms, so a light load wakes no thread. A node with one core, and the simulation, have none. The planner is still told the loop's own time, since that is what fills up.

**Measured** in one run each of `bench --shape catalogue --seed 7 --scale 0.008 --rate-scale 0.5 --matchers 4 --settle 12 --measure 20`, on 16 cores. Both passed the gate.

| threads | p50, ms | p99 | a read's p99 | matchers' CPU seconds | 429s while loading |
|---|--:|--:|--:|--:|--:|
| 1 | 44 | 131 | 113 | 55.6 | 40 |
| 3 | 40 | 105 | 59 | 55.0 | 1 |
