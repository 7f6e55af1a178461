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

## 0.6.0: from 35 minutes to 29

The run had grown to 174 jobs and 17,700 s of them, well packed into its ten lanes. So only less work could shorten it. A Maven for each job was not the waste: it takes under 3 s.

| Change | What it did |
|---|---|
| [No spinning sender, fewer optimizing compilers, and the class archive](bug-sender-spins.md) | The nine longest fault tests took 149 to 232 s, and had taken 293 to 504 |
| The four classes on the stored ports share a job | 599 s. Apart they had taken 1,402, much of it waiting for each other |
| A JVM for each core where time is simulated | Less than I expected, since the seeds already ran on all cores. The host's share hid how much: those jobs took 3,515 s, and had taken 2,900 |
| Order and packing by `build/test-seconds.txt` | It replaces a list of names in the script, and lets `--quick` leave out nine tenths of its time |

The whole took 1,717 s against 2,073, and 504 minutes of processor time against 633. Each is one run, and they were not timed apart. The host withheld 6 of the 32 cores on average in the later one, and nobody looked in the earlier.

Two jobs of that run failed:

- **`FloodIT`,** while the host withheld 19 to 24 of the 32 cores for 70 s. Its ten nodes had under one core, the log went through 34 terms, and connections timed out. No test that forbids a refusal can pass then.
  A failed job now says how long its cores were withheld. It is not run again, since that would also hide a real fault.
- **`StuckRatisTest`,** whose own closing of a Raft log raced Ratis's for the folder's lock. It now unlocks first. Ratis catches the same failure in its own close, so a node cannot meet it.

`FloodIT` then passed on three cores, in 131 s. The next whole run, of 6861acfb, passed all 144 jobs in 1,658 s, with 3 cores withheld on average.

**On two cores** the tests of `--quick` passed in 577 s, without the build, and for four of those minutes a benchmark had priority there. `UpIT`, `MovedLogIT`, `ClassArchiveIT` and `SinglePowerCutIT` passed.
No restart in turn has been seen to pass on two cores: one failed beside a benchmark, and two were stopped before their end.

`StoredClusterIT` still takes over four minutes. Its releases share their ports, so to split it would gain nothing.

## 0.7.0: a host that withholds half

For over half an hour, the host gave the 32 cores only 41 to 58% of the time that they asked for. A lane of three cores then has less than the two on which the tests must pass.
`bin/test` now measures that share during its build, and runs fewer lanes with more cores each, down to seven. Five would restore each lane's time in full, but by an estimate from the jobs' times the run would then take over 80 minutes.
No test's limits or load have changed, and on a host that withholds nothing there are ten lanes as before.
