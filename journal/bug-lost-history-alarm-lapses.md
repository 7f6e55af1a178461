# The report of a lost history ended by itself

**Found by** a review of [the runs of the log](runs-of-the-log.md).

**How it showed.** After two log disks had rolled back, a client's run proved the loss. The problem then lasted an hour, or until that gateway restarted, and the cluster was `healthy` again with acknowledged writes gone.

**Cause.** The proof may come from a copy of the cluster, and an operator had no way to say so. So it was made to lapse.

**Fix.** The gateway writes the proof into the plan. It stands until a leap passes it, or until `nearwatch dismiss-loss`. Passing it from gateway to gateway in the roster needed no format, but a restart of all would have lost it,
and a dismissal would have raced with the gossip. Below format level 2 it stays in the gateway's memory, with no time limit.

**Clients with no run.** Their positions cannot be judged: position 900 of the lost history and of this one are the same request. But once any client has proved a loss, every gateway now distrusts all such positions, and sends everything again.
That leaves those who resumed before the first proof, and the case that nobody sends a run or a lost id. Ignoring every position without a run would close it, but a reader of `/v1/changes` that follows the manual without one could then never resume.
A gateway that slept through the loss judges by its old runs until it hears the log, and a leader that is cloned with its memory shares its run. In both, the node sees just what it would see with no fault.

**Tests.** `RollbacksTest` restarts both gateways after each proof. `LostHistoryTest` has the clients with no run, and the call.

**Cost.** While the report stands, each resume with no run gets everything again.
