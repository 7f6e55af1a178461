# A log node with a day of feed

The log was built for 32 files. Alerts keep a day, which is 3,750 files at 1,000 listings a second. A restart reads only the head
of each old file, so its bytes matter little, and the manual was wrong to say that it checks them all. Their number did matter.

A cluster with `retention_bytes=32768` makes files of 4 KiB, and so 13,000 of them from 18,000 posts. These are single runs on
four cores of a machine with a load average of 50, from the start of a log node until it is ready.

| Start | Before | After |
|---|--:|--:|
| A restart | 8.4 s | 3.3 s |
| One after 1,500 more posts, for which it fetches | 42 s | 8.0 s |
| On an empty folder | not run | 23 s |

| What grew with the square of the files, or for each tick | Now |
|---|---|
| Finding a file by its name, for each name in the folder and each piece that is fetched | A binary search |
| Asking whether the last checkpoint lists it | A set |
| Listing the folder after each fetched file, to make room | Only when room is lacking |
| Adding up the queued bytes of all files for each entry, which was half of the leader's samples | Only the newest files |
| Syncing each file that is taken on trust | Only files that a checkpoint has synced are trusted |

They were not timed apart. A new node still fetches the whole day before it counts, one megabyte at a time, and a node that
has met damage reads all its files. Letting either take part with only the newest files would need a log that grows backwards.
