# Running the tests side by side

## The problem

CI took 40 minutes on 32 cores, and left most of them idle. Maven ran one module at a time, and the fault tests in turn on one range of ports.

## Options

Only the last two were run.

| Option | For and against |
|---|---|
| `mvn -T1C verify`, with forks | No script. But a module waits for the *tests* of those below it, and the fault tests need the package, so they would start last. The path through log, raft, cli and faults is most of the run |
| Build, install, then one Maven for each module | It leaves our jars in `~/.m2`, where another checkout takes them for its own |
| JUnit's launcher on dumped class paths | It saves some 5 s a job, and repeats Surefire's settings in a second place |
| Build once, then a queue of jobs on common cores | It passed once and failed once; see below |
| **The same, with cores of its own for each job** | Chosen |

A job is `mvn -Pbuilt -pl MODULE -am test -Dtest=CLASSES`. The profile skips the compiler and the resources, so Maven resolves the other modules to their
`target/classes` and writes nothing there. Jobs are found by file name, and the fault tests go first because they are the longest.

## Timings

One 32-core virtual machine, on which other builds ran throughout, with load averages of 25 to 250. So all figures are pessimistic, and **no run on an idle machine was made**.
"Before" is 0.3.0's `.ci/run`, in wall seconds of each module with its compilation. "After" is the sum of its classes' seconds, in the first run of ten jobs at a time on common cores.

| Suite | Tests | Before | After, summed over jobs |
|---|--:|--:|--:|
| `tests/faults` | 103 | over 1,020 | 2,511 |
| `tests/sim` | 152 | 381 | 673 |
| `roles/log-raft` | 119 | 336 | 538 |
| `roles/gateway` | 301 | 100 | 103 |
| `roles/log` | 202 | 82 | 66 |
| `roles/router` | 65 | 81 | 83 |
| `roles/planner` | 89 | 64 | 65 |
| `common/delivery` | 186 | 62 | 63 |
| `roles/matcher` | 217 | 57 | 116 |
| The other 17 modules | 819 | 450 | 250 |
| The browser and nginx tests | | not reached | 498 |
| The build | | in the above | 136 of wall time |
| **The whole run** | 2,253 in Java | **stopped after 44 minutes**, with three fault classes to go | **11:24** |

Each module that both runs finished had the same number of tests, but for those added in between. The run used 152 minutes of processor time, so 32 cores cannot do it in under 4.8.
Its longest jobs were `StoredClusterIT` (385 s), `CrashIT` (286), `RollingRestartIT` (280) and `BackupIT` (277).

With each job on cores of its own, 5c4f8490 passed in **8:48** on a machine that ran nothing else, in 146 minutes of processor time. An earlier commit took 15:12 beside other work at a load of up to 275. There `RollingRestartIT` and `StoredClusterIT` failed on writes
that the log did not answer in 4 s, while its nodes logged stalls. A job that is held to three cores cannot escape other programs on them, so the run needs a quiet machine.

## What went wrong

- **Common cores were unfair.** I expected three cores a job to be enough on average, and they are. But the scheduler shares by thread, and a starting cluster has dozens of compiler threads.
  In the second run (14:27, at a load of 250) `HostileLoadIT` failed: a batch that takes 6.6 s alone got no answer in 20 s, for three minutes on end. With `taskset` a job has what a machine of three cores has,
  and the tests must pass on two. That test then passed in 106 s at a like load. That run was stopped after 21 of 89 jobs, so the cost of pinning to the whole is not measured.
- **One class was the longest path.** A stored cluster has its ports in its files, so all releases' take turns, and with 0.3.0's the class took 601 s. Backups need no fixed ports, and now have a class of their own.
- **Failsafe 3.6 ignores `-DskipTests`**, so the first build ran the fault tests before the package existed.
- **`TableHeapTest` failed on one core.** There the JVM picks the serial collector, under which the heap seemed to shrink by 32 MB while a table grew. Tests now always run on G1, as nodes do.
- **Expected failures hid a real one.** Once Node's `todo` marks were replaced by strict ones, their file failed: a mocked `clearTimeout` had left a timer of `fetch` running, which threw later.
