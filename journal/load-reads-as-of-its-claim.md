# A load reads posts as of its claim

**The problem.** Once a load [read each row's live post](bug-unchanged-listings-alert.md), 200,000 rows took 47.6 s in place of 7.3. We blamed the processor time of so many calls.
But 64 reads at a time in 47.6 s is 15 ms each. A linearizable read waits up to 10 ms to share a barrier, and then for an entry of the log.

**The decision.** A load needs no such read. No earlier load of its source can write after its claim, and it sends each row whatever it has read. So it gives its epoch as `min_position`, and the store answers at once.

| option | verdict |
|---|---|
| More reads at a time | Each is a connection, and the wait stays |
| A call that reads many posts | It would also save the processor time, but is a new call. Not built |
| Keep each row's hash in the ledger | It needs a ledger, and is wrong after a restore |
| **`min_position`** | Kept |

These are seconds for 200,000 made-up rows of uneven length, into `nearwatch up` on an idle virtual machine with 32 cores, alternately. All runs printed the right tallies.
The figures with the wait are from the earlier entry, which had other rows.

| | 0.4.0 | with the wait | without |
|---|---|---|---|
| The first load | 10.8, 7.9, 8.8 | 48.6, 47.5, 47.0 | 14.6, 14.5, 15.2 |
| A night with 5% each new, changed and sold, by `--previous` | 7.2, 6.8, 7.2 | 48.1, 47.1, 47.6 | 15.9, 16.3, 18.1 |

A whole run, with the cluster's start, still uses 488 processor seconds against 153, by the medians. Until an upgrade is finalized there is no claim, and the reads wait as before.
