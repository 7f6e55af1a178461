# A rehearsal's log nodes could stop the live cluster's gateways

**Found by** a model testing [the cluster's name on links](cluster-names-on-links.md), which had caused it. No release had it.

**How it showed.** Two log nodes of a rehearsal took the addresses of dead matchers. The live gateways and planners exited with 70, again at each restart.

**Cause.** A node stops when two log nodes are of another cluster. It counted any that answered, even where it had called a matcher.

**Fix.** An answer counts only if its sender has the service that was asked for.

**Test.** `NodeRuntimeTest.strangeLogNodesAtTheAddressesOfOtherRolesStopNobody`.

**Cost.** None.

**Also.** The same model found that a restore which is killed in its last few syncs refuses a second run, since some folders are finished. The message and the manual now say to delete the folders first.
A second run cannot tell a finished folder from one whose node has run, so it still refuses.
