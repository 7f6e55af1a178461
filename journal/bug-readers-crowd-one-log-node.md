# One log node served most of the feed's readers

**Found by** the counters of `market` at full size, with no fault. One follower sent 226 of the feed's 273 MB a second, and the other 47.

**Cause.** Under a heavy feed the leader sends its readers away. Each reader's list was a rotation of the same one, so all of those turned to the same follower, as did all readers of a node that was lost. That is two thirds of the load at best.
Store nodes also drew their first source at random, which among twelve is often uneven.

**Fix.** `ClusterSpec.logAddressesFor` deals the nodes of a role over the first places, and those that share a first place over the second. Twelve store nodes are then 4, 4 and 4, or 6 and 6 with any one log node out. That is computed, and was not measured here.

| Option | Verdict |
|---|---|
| Shuffle each list | Twelve readers would be 8 and 4, or worse, in 39% of draws |
| Let log nodes send readers away by their load | It needs a rule against herds, and readers cost about the same |

**Cost.** None. A node that its own cluster file does not list goes by its name's hash.

**Test.** `ClusterSpecTest`.
