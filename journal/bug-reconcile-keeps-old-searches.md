# The steps after a restore left changed and paused searches in their old form

**Found by** a tester who followed `docs/backup.md` as typed.

**How it showed.** After the backup one search was paused, one resumed and one changed. After the restore and the manual's four steps, each alerted by its old form, and nothing said so.

**Cause.** The steps compared only ids and owners, and a change keeps both. They were older than changes are.

**Fix.** A step sends the changed searches again. The posts' step has moved to the end, so that the listings which are sent again alert the right searches. The programs are unchanged: a backup cannot have what came after it.

**Cost.** One request for each search that is sent again.

**Test.** None in the project, since the fault was in the manual. The tester's script, which reads the steps from that page, holds.
