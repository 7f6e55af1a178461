# `healthy` did not cover Raft's ports between followers

**Found by** a review of [the check of unanswered calls](health-unanswered-calls.md).

**How it showed.** With those ports closed between two followers, nothing was reported, though they could not have elected a leader.

**Cause.** Ratis dials them itself. Each follower already knocked at the others' ports to keep its channels warm, and threw the answers away.

**Fix.** `UnreachedPeers` counts the knocks that no `PortGuard` has turned away. After three, the node reports the other, unless that is silent on its own port too. After six it replaces the channels, since gRPC would wait ever longer before it tried a mended way.
The channel's state was the first idea, but it stays `READY` behind a firewall that drops packets.

**Test.** `CutFollowersTest` was expected to fail, and passes.

**Cost.** A knock each second, where it was every third.
