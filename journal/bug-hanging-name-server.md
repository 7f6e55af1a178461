# A name server that hung stopped a node's disk

**Found by** a model reading the runtime, as a lead. It was shown on a node's real runtime with a resolver that never answers, and not on separate processes.

**How it showed.** After 100 dials to names that did not resolve, a write to the disk never ran, and neither did a dial to a plain address. A log node in that state acknowledges nothing.

**Cause.** Lookups ran on the 16 disk threads. A dial that its caller gave up kept its thread, and the next dial took another, so one silent name was enough in time.

**Fix.** Lookups have threads of their own, one for each address that is being looked up. Dials to the same address share it, and those that were given up are dropped from its list.

**Rejected.** A second fixed pool would spare the disk, but silent names would still hold up dials to all other hosts. My first version had a thread for each dial, which has no bound while callers redial.

**Test.** `NodeRuntimeTest.aNameServerThatHangsHoldsUpNeitherTheDiskNorOtherLinks`, which failed first.

**Cost.** A gateway that dials 300 matchers at once may have that many idle threads for a minute.
