# Resuming an import by place

This scheme was in no release, and has given way to [a record of the run](resuming-by-record.md).

**Problem.** A row without an id needs a name that is the same after the user has edited the file, and the command keeps no state.

| a row is named by | deleting or adding a row | editing a stored row, saving through a spreadsheet, another `--column` |
|---|---|---|
| Its number (before) | Doubles and skips rows | 409 |
| Its content | Right | Stores it again, without a word, perhaps the whole file |
| A local record of the run | Right | Right, but it needs a writable folder, the same machine, and two passes over a pipe. Not built. |
| **Its place, and a seat there** | Right | Rejected with the cause |

The rows at a place take seats 0, 1, 2 in order, and the id is a hash of the run, the place and the seat. On resuming, rows of one place go
one after another, and a seat is passed only when a row has been stored in it or answered as its duplicate. So nothing is stored until
every earlier row of that place is accounted for. A row that gets 409 is set aside. If another row then owns that seat, it tries the next;
if none does, it is rejected. A row that the gateway's checks refuse takes no seat, so the command runs those checks itself.

A seat costs a round trip on resuming, so a place has 50, and further rows there are named by content. A change to the whole file is
still caught, since then no seat finds its owner.

The names of runs are UUIDs of version 8. One of version 4 is an earlier release's, and is [refused](bug-old-resume-name-shifts-rows.md). A subscription's place
also has [its other columns](bug-resume-swaps-users-ids.md).
