# A store of 0.4.0 counted as out of reach during an upgrade

**Found by** the first upgrade in turn from 0.4.0's own build, before the change was released.

**How it showed.** With one store on each release, the cluster never became healthy: "store-2 is up, but out of reach of
store-1". An operator who waits for health between restarts could not have gone on.

**Cause.** New stores dial each other to compare their copies. The old one refused a service that it does not know, and
a refused link counts against its node. The patched release of `UpgradeIT` could not show this, since both of its sides
have every service.

**Fix.** Stores dial that service only from format level 2. So copies are not compared until `finalize`.

**Test.** `UpgradeIT.theLastReleaseComesToThisOneAndFencesOnceFinalized`, which needs `-Dfaults.previous`, so CI skips
it. Under load it takes every node forward, back and forward again, has 0.4.0 restore a backup from that time, finalizes,
restarts the log nodes, and sees old nodes refused. It failed before the fix, and then kept every promise, in 483 s on
four busy cores.
