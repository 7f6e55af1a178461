# A follower whose sync hung could set a floor that no other node met

A lead from a model reading the gate, then shown on Ratis.

**Cause.** After 2 s a hung node answered with the end of its log in memory. If the leader had meanwhile lost those entries in a power cut, it took that end as its floor, and the two sound nodes could elect nobody.

**Fix.** A follower names only what it has synced, which is all that it has acknowledged. A leader still names its whole log, since it may yet commit by an acknowledgement that the asker has forgotten. It also still sends
those entries, and if it is deposed first, the watchdog's restart asks for the floor again.

**Test.** `BadDiskTest.aFollowerWhoseSyncsHangNamesNoEntryThatItHasNotSynced`. It shows the answer, and not the whole history.

**Cost.** None.
