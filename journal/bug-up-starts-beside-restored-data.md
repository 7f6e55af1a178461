# After a restore, `up` started an empty cluster

**Found by** a tester of the operator's tools.

**How it showed.** A backup with no store had nodes called `nw-log-0` and so on. `restore` and `up` both succeeded, the cluster was healthy, and every id got 404.

**Cause.** `restore` kept the backup's names. `up` knows only `log-1` and the like, found none, and took the folder for a new one.

**Fix.** At both ends. `restore` refuses names that `up` cannot start, and says to use a cluster file. And a first `up` refuses a folder with any node's data that it would leave out (`NodeFolders`), which also covers
too small a `--matchers`, missing log folders, and a cluster file with other names than the restore's.

A later `up` is not held to that, since a node that joined by its own options may keep its folder there.

**Not built.** Free names on loopback. The old plan's routers, gateways and planners have names too, and would stay down for good. A cluster file already says all that.

**Test.** `ClusterFileTest.noClusterStartsBesideDataThatItWouldLeaveOut`.

**Cost.** None.
