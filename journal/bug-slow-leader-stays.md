# A leader that was slow before the load came kept the lead

**Found by** a study of why `market` collapsed at full size.

**How it showed.** A cluster carried 90,000 posts a second, and rested for 15 s. Its leader's loop was then left a twentieth of a core, and the load returned. It still led after 40 s, and stored 51% of the posts.

**Cause.** `LeaderPace` compared a late leader with what it had lately carried on time. After a rest that is nothing, so any load looked like an overload, in which a leader stays.

**Fix.** A late leader is compared with its followers, by their times for the same entries (`Succession`). [The journal of that rule](log-slow-leader.md#by-the-nodes-times) has the options and the figures.

**Cost.** A leader whose link is slow, and not its processor, now gives way after 10 s, where it could after 2. An overload of over 10 s moves the lead once, or twice if the nodes have one core each.

**Tests.** `SuccessionTest`, and `SlowLeaderTest.aLeaderThatWasNeverQuickHandsOver`.
