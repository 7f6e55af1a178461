# A replaced node that woke stopped its replacement

**Found by** a model reading the code.

**How it showed.** In a simulation: a frozen node was replaced, the replacement and the log nodes restarted, and the old process woke and took the name back.

**Cause.** Only the log nodes' memory held the [rank](duplicate-names.md) that the replacement had won. Without it, the earlier start wins.

**Fix.** A node that takes a name over writes its rank into its folder, with its name and address, and starts with at least that. Storing every rank was the first idea, but a node that was
retired long ago would then beat a running one by its earlier first start.

**Test.** `ForgottenNameTest`.

**What cannot be fixed.** A replacement that never saw the old process, since the log nodes had already forgotten it, sees just what a second process under a live name sees while that one is cut off. There the earlier start must win.

**Cost.** The file `name-rank` 1, in the folder of such a node only, and one look at the folder in each start.
