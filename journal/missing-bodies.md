# A body that cannot be read is looked for, and costs no copy

A matcher used to give up a whole copy for one body. But an engine needs no body to match, and the record at a position is the same on every node. So a body that
cannot be read, for whatever reason, goes on a list, and is looked for on the same disk, on every other matcher and in the feed until it is found or no longer named.

| option that lost | why not |
|---|---|
| Read again a few times, and then give the copy up | It tells a passing error from a lasting one by a threshold, and still loses a group to two flipped bits |
| Give the copy up only when no node has the body | One post would still cost all subscriptions of its group |
| End the subscriptions that name a body which no node has | Copies would have to agree on it, and a disk that returns would come too late |
| Make a fetch wait for every body | A group with one such body could never get a second copy. Instead the new holder searches too, and vouches for no handover until it is whole |
| Let gateways leave a copy whose disk hangs | It needs a new message and a second way to choose copies. Borrowing covers it with no change to gateways |

The list holds 131,072 positions. A later round of compaction finds the rest.

## Left open

- A matcher lends any body that it has, once the log has vouched for its disk. If two log disks forgot writes, a file from before that could hold another record at a position past the feed mark, until compaction drops it.
- Checkpoint files are verified only when they are loaded.

