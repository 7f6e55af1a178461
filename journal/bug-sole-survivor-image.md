# An old image of a sole survivor made two sound log nodes erase themselves

**Found by** a model testing the operator's procedures.

**How it showed.** The survivor's disk was imaged after `--without`, before the replacements had joined, and later put back. It led alone, the other two fetched its feed, and 201 acknowledged writes were gone.

**Cause.** Only voters keep a candidate below the floor from leading. The image's log had one member, so it needed no voter.

**Fix.** A sole member whose log is behind another member's does not start. If the others have a leader, it rejoins as an old disk does. Otherwise it borrows their entries until it knows of them.

**What would not do.** To rejoin in every case. A survivor that crashes while the first replacement joins is also a sole member that is behind, and that replacement cannot be elected without the survivor's peer. Nor can one of only two members.

**Tests.** `ForgetfulDiskTest.anImageOfASoleSurvivorDoesNotElectItself`, with one replacement and with two, and `StartGateTest.aSoleMemberThatIsBehind…`.

**Cost.** With two members, an image that is older than the other's Raft log waits until the operator goes on with `--without` from the other.

**Left.** Such an image starts alone if the only node that answers is empty. That is also how a survivor meets its first replacement.
