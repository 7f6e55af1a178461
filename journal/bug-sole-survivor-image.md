# An old image of a sole survivor made two sound log nodes erase themselves

**Found by** a model testing the operator's procedures.

**How it showed.** The survivor's disk was imaged after `--without`, before the replacements had joined, and later put back. It led alone, the other two fetched its feed, and 201 acknowledged writes were gone.

**Cause.** Only voters keep a candidate below the floor from leading. The image's log had one member, so it needed no voter.

**Fix.** A sole member whose log is behind another member's does not start. If the others have a leader, it rejoins as an old disk does. Otherwise it borrows their entries until it knows of them.

**What would not do.** To rejoin in every case. A survivor that crashes while the first replacement joins is also a sole member that is behind, and that replacement cannot be elected without the survivor's peer. Nor can one of only two members.

**Tests.** `ForgetfulDiskTest.anImageOfASoleSurvivorDoesNotElectItself`, with one replacement and with two, and `StartGateTest.aSoleMemberThatIsBehind…`.

**Cost.** With two members, an image that is older than the other's Raft log waits until the operator goes on with `--without` from the other.

## It still started alone beside an outsider

**Found by** a model reading the fix above.

**How it showed.** The survivor and its first replacement took 100 writes. Then the survivor went back to its image, while that replacement was down and the second one started on an empty disk. The image led, and the
writes were gone for good once the first replacement returned and rejoined. That takes one bad disk, and no more.

**Cause.** The gate did not wait for a node that the best log did not name, if any other node answered. But an answer shows only what that node knows. Nobody joins two members without both knowing, so either vouches for the other.
An empty, joining or left-behind node knows nothing of who has joined a sole member.

**Fix.** A node whose log is the best and names it alone waits for both others.

**A wrong guess.** It had been left as the price of letting a survivor meet its first replacement. A survivor that runs needs no gate for that.

**Tests.** `ForgetfulDiskTest.norBesideTheSecondReplacementWhileTheFirstIsDown`, which lost the writes before, and `StartGateTest.onlyAnotherMemberCanShow…`.

**Cost.** A survivor that restarts before any replacement has joined waits for both replacements, or for another `--without`. It has the same bytes and hears the same answers as the image.
