# One failed delete kept a removed post

With `erase_seconds` at 300, one `unlink` of a Raft segment failed with EIO. The post was still there after 330 s, and the cluster was healthy. Ratis forgets a segment before it deletes it, and passes over the error.

We read every other delete. The feed's go by name at each checkpoint, and the store puts a failed one back for its next sweep. But a matcher only logged the failure, for bodies and for checkpoints, and any role forgot a draft that it could not clear away after a failed write.

| Option | Verdict |
|---|---|
| Stop the node, since a start sweeps the folder | A disk that keeps failing would then cost a copy too |
| A retry at each caller | Several places, and the next caller forgets it |
| `FolderDisk` keeps the names, tries them every second, and reports a second failure | Chosen. Using a name again cancels its retry, or a new draft or checkpoint could vanish |

Ratis does not go through `FolderDisk`, and tells nobody what it failed at. So each release of the log first deletes the segments before Ratis's start index. It goes by names alone, since Ratis's own listing [deletes an empty open segment](log-vanished-segment.md).
