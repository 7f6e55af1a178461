# The PostgreSQL example broke the site's writes, and let the posts drift from the table

**Found by** a tester of the clients, on a real PostgreSQL.

| How it showed | Cause | Fix |
|---|---|---|
| Once the trigger was installed, the application's role could not write, and a dump could not be loaded | The function ran with its caller's rights and search path. The test had used a superuser | `SECURITY DEFINER`, with a fixed path. The test's owner and writer are now plain roles |
| Posts stayed live after a `TRUNCATE` under `REPEATABLE READ`, or of one partition | The trigger listed the rows by the transaction's snapshot, and partitions do not inherit it | That trigger is gone. The program watches the tables' files and its row trigger in the catalogue, and makes a pass when either changes |
| Posts of rows that a restore of the database had lost stayed for good | The only list of sent ids went back with the table | A second list, in a file that is synced before each first put |
| With a lifetime, active rows' posts expired | Unchanged rows were sent only at a start | A pass at half the lifetime that the receipts give |
| After a start, a price that stood for 5 s never alerted | The whole table was queued ahead of changes, and each refused row cost a commit | A pass is not queued. Each round takes the queue's head and 500 of its ids, and withdraws refused rows in one batch |

**Other options.** A `TRUNCATE` trigger that queues one mark would miss `DETACH`, `DROP` and new partitions. A pass every few minutes would cover everything, but late, and at a steady cost. The cluster cannot serve as the list of sent ids, since no call lists posts. SQLite for the file was dropped: a frozen process would hold its lock against its successor. To queue each version of a row would end all merging, but a replay after a crash would then show old prices and alert falsely.

**The same kind.** Rows that replication applies fired no trigger, so it is now `ENABLE ALWAYS`. A table that is swapped for one without the trigger ends the program.

**A tester of the fix** showed that a plain `ENABLE TRIGGER` undoes `ALWAYS`, and that children by `INHERITS` were not seen. The program now sets it again, which also starts a pass, and exits if a child lacks the trigger. To exit at `ENABLE TRIGGER` too would have stopped every site after each such load.

**Cost.** One query of the catalogue for each round, one sync for each round with new ids, and the ids in memory. A `VACUUM FULL` starts a needless pass.

**Left.** If the file is lost and the database goes back too, nothing knows those ids.

**Tests.** `system_postgres.py`. All four cases failed with the old example.
