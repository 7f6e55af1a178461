# Checks that had been loosened, and failures that had no cause

A model listed every test whose demands had been lowered, and every failure that the journal left unexplained. Another, which had not made those changes, read each again.

## Loosened checks

| check | verdict |
|---|---|
| `LateFeedTest` judges results, not `progress` | The promise is about results, so that is right. The late `progress` is a bug of its own, and now has an expected-to-fail test in `ServedTest` |
| `TrapsTest` allows `progress` 1.9 s where it allowed 1.4 | The same bug. The tighter bound came from making every result wait for a late group, which is worse for the promise |
| The takeover tests allow more first results on their way | They bound memory, and the bounds are now the credit and the limit of memory, which `StalledReadersTest` and `UnreadTest` hold the gateway to |
| A narrow stream is served with half a crowd waiting, not 87% | A real loss, and part of the [open bug](bug-stalled-readers-delay-new-stream.md) |
| Half of the simulation's refused subscribers go away | Right. Its writers are few, and those that retried into a lost group became the only ones. The other half still retry, and no check changed |
| `LimitsIT` allows 503, and `StoredClusterIT` retries it | Right, since a 503 says "unknown" and a slow machine may give one. Both go on to demand that the write is stored, or the answer is the same |
| `RollingRestartIT` drains log nodes; `BadDiskIT` takes "lacks entries"; `CutFromLeaderTest` pauses the planner | As [found before](fault-findings.md): the first also restarts an undrained leader, and the second names the same damage. The third avoids a known issue, which has its own test |
| `ThrottleTest` allows a lag of 3.5 s, and 15 s for posts | It follows a choice in the product: refusing everybody's posts for a few late groups was worse. `healthy` is false meanwhile, and the README lists the lateness |
| The bench's gate does not judge waits | Its waits run from a scheduled send and include the bench's own, so they cannot show the promise broken. The checker's `--healthy` does that, and the manual now says so |
| The engine's properties have other workloads and fewer tries | The workloads changed to make a rare path common, and no assertion changed. With ten times the tries, 11,200 worlds in all, every property held |

## Unexplained failures

Most were seen on many machines, and all with code that has since changed. None was rerun, so none is settled. None was a wrong result or a lost write.

| seen | what is known now |
|---|---|
| A few hundred refusals in healthy runs of long listings | Not traced. A gateway refuses for room and for lag without any fault, and the answer's `detail` says which |
| A matcher's machine vanished at 240,000 posts a second | Not traced. Several ways for a matcher to run out of memory have been fixed since |
| Writes stood for a second with no change of leader | Not traced. It is within the 2 s |
| The checker's "service is uninterrupted" failed, and streams waited long, before the present delivery | That delivery is gone. The recorded runs of the present one did not show it |
| A log node was behind 34 s after a partition | A race in Ratis's sender was mended later, and it has not been seen since |
| Both builds failed the gate on a starved host | Which checks failed was not recorded |

## Changes since 0.5.0

A model that had made none of these changes read each again. Runs were on three cores of a shared Xeon, at a load of 20 to 100.

| change | verdict |
|---|---|
| A wait for health halved the load every 20 s | Loosened, and taken back. `TwoMachinesReturnIT` passes under its whole load, in 148 s |
| `HostileLoadIT` waited 3 minutes for an answer, not 20 s | Loosened, and taken back. Its slowest batch took 9.3 s |
| `RollingRestartIT` and `FloodIT` bore time-outs within 10 s of a stall | Loosened, and taken back: a starting cluster is itself such a stall. `RollingRestartIT` then failed, on a [429 that no stall had excused either](bug-restart-refuses-writes.md#060-a-stall-left-too-much-owed) |
| `FullMatchersIT` kept out the store | It hid no bug. 156,000 subscriptions fit without one and 82,000 with one, which is just round the test's floor of 80,000. At k = 20, the 13 spares and the stamps are those 530 bytes more. `FullMatchersWithStoreIT` runs the same steps, with the floor scaled by 20 / 33 |
| `FencesTest` split one request into two, after an `UNKNOWN` | Traced, and no bug. The request went to the dead leader, then by a detour, and 2 ms later directly. The second sending stored one write, and its answer was lost with the detour. The third may then store nothing, and does not judge the fenced write again. The test now also sends both writes together, once the link has settled |
| `PauseTest` lost two cases | One asserted the fault that is now fixed, and the known bug's case is stricter than it was. The other had the only 428s of a batch and of a subscribe over HTTP, which are back |
| `WrongClocksTest` expects a refusal where two clocks are wrong | As strict, of a narrower promise. Two slow clocks gave right lifetimes, and now get 503, which [cannot be told](time-by-most-hosts.md) from the case of two fast ones. The manual says so, and a dated post must still leave on time |
| `TestCluster` stops its clock while the server works, and is a trial | Right. No test there is about the server's speed, and those that need the clock to run on say so. A trial takes undated writes as 0.5.0 did, and `LateWritesTest` and `JoiningIT` hold the other case |
| `Forks` reads a checkpoint without first looking for it | Right. A missing file gave 0 before too, and any other error still fails |

`BadDiskIT` and `StoredListingsIT` were each split in two, with no case changed. `StoredClusterIT` would gain nothing, since its parts would wait for the same ports.
`LostDiskIT` and `CrashWithoutStoreIT` are one run each, in which every fault meets what the earlier ones left, so a split would make them easier.
