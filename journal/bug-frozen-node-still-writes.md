# A test listed the files of a node that was not yet frozen

**Found by** CI, on a commit whose parent had passed.

**How it showed.** `BadDiskIT.damagedFilesAreMendedFromAnotherNode` ended with `NoSuchFileException` for a matcher's
`feed-mark.tmp`, while it listed the folder of a node to which it had just sent `SIGSTOP`.

**Cause.** The test was wrong, and not the product. `kill` returns once the signal is queued. Linux stops a process when
one of its threads takes the signal, and each other thread when it next leaves the kernel. On two busy cores, a JVM with
seven threads still had one that was not stopped in 147 of 200 looks straight after `kill -STOP`. Three other places made
the same assumption: `NodeProcess.backUp` and `ForgetfulDiskTest` copy a "frozen" disk, and `LateWritersIT` freezes a worker.

**Options.** Skipping files that vanish would have mended the listing, but the node could then lose the wanted file before
it stood still, and a copied disk could be one that no crash leaves.

**Fix.** `Freezer.freeze` waits until `/proc` shows every thread stopped, and all Java tests freeze through it. No limit,
timing or load of a test changed.

**Test.** `FreezerTest`, which fails without the wait. **Cost.** None to the product.
