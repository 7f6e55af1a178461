# Beside a flood, the light caller was refused

**Found by** `FloodIT`, once, on cores that others shared, after [idle nodes had ceased to let everything in](bug-stall-lets-flood-in.md).

**How it showed.** About 20 lines of the bystander got 429.

**Likely cause.** That run was not traced. On slow cores the budget is small and the way long, so a sudden batch goes in slivers, and its 4 s run out. The rule for idle nodes used to cover that.

**Fix.** A request whose time is up goes all the same if another writer has four times as much waiting, and its own writer would owe under half of the lag, plus 0.5 s. The limit on fills also lets an occasional 1,000 pass.

**Test.** `FairShareTest.aLightCallersBatchIsNotRefusedWhileAFloodIsServed`, in which 638 posts were refused. My first version of it had a lighter caller, and passed without the fix.

**Cost.** A small flood beside a large one can add 0.5 s of work at each gateway.
