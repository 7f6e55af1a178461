# A matcher did not start while the head of one checkpoint could not be read

**Found by** the model that mended passing read errors, as what that fix had left.

**How it showed.** The matcher ended at every start, and named the file. All its other groups were away with it.

**Cause.** The head says which group the file is of and which bodies it needs. Going on without that would have deleted those bodies, and let the group count as lost.

**Fix.** The file gets a stand-in that assumes the worst: it is of a retired group at position 0, and names every body that was there at the start. The rule for such forebears then keeps it until each group is
safe on some holder. If the head can be read before that, the checkpoint takes its place.

**Test.** `SalvageTest.aMatcherStartsThoughOneCheckpointCannotBeRead` and `aLastCheckpointWhoseHeadCannotBeReadKeepsItsBodiesAndItsGroupFromBeingLost`. The test that asked for the stop now asks for it of a mark.

**Cost.** While the stand-in is there, the matcher frees no old bodies, and no group can be given up. `problems` names the file.
