# A matcher did not call a checkpoint with a damaged head damaged

**Found by** `BadDiskIT`, which failed once in a whole run of the checks, since the matcher's output never said "damaged". No data was lost.

**Cause.** A failed checksum in a checkpoint's head was logged as "cannot be read", like an I/O error. Only damage past the head was called damage, and only when the file was loaded. In that run the first
round's flipped bits all fell in heads, and the later rounds' files were never loaded, since the planner had moved their groups while the matcher was down. So the test had been passing by a race.

**Fix.** The start tells the two apart, as the load does. The test is unchanged.

**Cost.** None.
