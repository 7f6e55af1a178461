# The restart in turn stopped at the first store node

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** With three store nodes on three hosts, `drain` waited until its timeout.

**Cause.** A drain moves all copies off a node, which suits a removal. The manual asked for it before a restart, which needs none.

**Fix.** The manual skips the drain for a store node, as it does for a matcher, and the drain's obstacle says so. A drain that ended with the copies in place would tell an operator that the disk may be thrown away.

**Test.** The manual's steps were typed on the sample layout. No test in the build types them.

**Cost, and what is left.** None.
