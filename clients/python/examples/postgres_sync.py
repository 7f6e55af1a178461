"""Keeps Nearwatch's posts equal to the active rows of a PostgreSQL table. See docs/python.md.

    CREATE TABLE listings (id bigint PRIMARY KEY, title text, price numeric, lat float8, lon float8, active boolean);

It needs psycopg 3, the trigger of postgres_sync.sql, and DATABASE_URL. It exits on any failure, so run it under a
supervisor, in a folder that lasts.
"""

import math
import os
import re
import sys
import time
from concurrent.futures import Future
from datetime import datetime
from pathlib import Path
from typing import Any

import psycopg
from psycopg.rows import dict_row

from nearwatch import Claim, Nearwatch, NearwatchError, Receipt

Row = dict[str, Any]

# So many rows of a pass over the table go with each round of changes. A change waits for no more.
SLICE = 500

# Rows can come and go without a trigger: by TRUNCATE, with a partition, in a restore, or while it is disabled. Each of
# these gives a table a new file, or rewrites its trigger.
STORAGE = """
    WITH RECURSIVE tables (relid) AS (
        SELECT 'listings'::regclass::oid UNION SELECT inhrelid FROM pg_inherits JOIN tables ON inhparent = relid)
    SELECT relid::regclass::text AS name, pg_relation_filenode(relid) AS file, noting.xmin, tgenabled::text AS fires
    FROM tables LEFT JOIN pg_trigger AS noting ON tgrelid = relid AND tgname = 'nearwatch_rows'
    ORDER BY relid"""

# A plain ENABLE TRIGGER leaves out the rows that replication brings. The site's writes would wait behind this lock.
FIRE_ALWAYS = "SET LOCAL lock_timeout = '1s'; ALTER TABLE {} ENABLE ALWAYS TRIGGER nearwatch_rows"

ALL_IDS = "SELECT ARRAY(SELECT id FROM listings UNION ALL SELECT id FROM nearwatch_sent) AS ids"

# Each row as it is now. A change that commits later has its own place in the queue, whatever its number.
NEXT = """
    SELECT due.id, due.seqs, title, price, lat, lon, active
    FROM (SELECT id, array_remove(array_agg(seq), NULL) AS seqs
          FROM ((SELECT seq, id FROM nearwatch_queue ORDER BY seq LIMIT 2000)
                UNION ALL SELECT NULL, unnest(%s::bigint[])) AS head GROUP BY id) AS due
    LEFT JOIN listings USING (id)"""

DONE = """
    WITH done AS (DELETE FROM nearwatch_queue WHERE seq = ANY(%s::bigint[]))
    INSERT INTO nearwatch_sent SELECT * FROM unnest(%s::bigint[], %s::text[])
    ON CONFLICT (id) DO UPDATE SET refusal = excluded.refusal
    WHERE nearwatch_sent.refusal IS DISTINCT FROM excluded.refusal"""


class SentFile:
    """The ids that were ever put, in a place that does not go back when the database is restored or fails over."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("ab", buffering=0)
        folder = os.open(path.parent, os.O_RDONLY)
        os.fsync(folder)
        os.close(folder)
        # The brackets tell a whole id from what a crash has cut.
        self.ids = {int(id) for id in re.findall(rb"<(-?\d+)>", path.read_bytes())}

    def add(self, ids: set[int]) -> None:
        if new := ids - self.ids:
            lines = b"".join(b"<%d>\n" % id for id in new)
            if self._file.write(lines) < len(lines):
                raise OSError(f"no room for {self._file.name}")
            os.fsync(self._file.fileno())
            self.ids |= new


def send(claim: Claim, row: Row) -> Future[Receipt]:
    """Change this and NEXT to suit your table."""
    if not row["active"]:
        return claim.later.withdraw(str(row["id"]))
    return claim.later.put(
        str(row["id"]), lat=row["lat"], lon=row["lon"], text=row["title"], attributes={"price": row["price"]}
    )


def send_all(claim: Claim, rows: list[Row]) -> tuple[list[str | None], float]:
    """Gives each row's refusal, and the time by which a server with a lifetime must get these posts again."""
    refusals: list[str | None] = []
    withdrawals = []
    ends = math.inf
    for row, write in [(row, send(claim, row)) for row in rows]:
        try:
            if end := write.result().lifetime_expires_at:
                ends = min(ends, datetime.fromisoformat(end).timestamp())
            refusals.append(None)
        except NearwatchError as failure:
            if not failure.invalid:
                raise
            # A row that cannot be a post must not stop the others, nor stay live as it was before.
            withdrawals.append(claim.later.withdraw(str(row["id"])))
            refusals.append(failure.message)
    for withdrawal in withdrawals:
        withdrawal.result()
    return refusals, (time.time() + ends) / 2


def follow(claim: Claim, database: psycopg.Connection[Row], sent: SentFile) -> None:
    """A pass sends every id again, which changes nothing that is right. It loads, mends and renews the posts."""
    passed_storage = None
    renew_at = math.inf
    in_pass: list[int] = []
    while True:
        storage = database.execute(STORAGE).fetchall()
        if unwatched := [table["name"] for table in storage if table["fires"] not in ("A", "O")]:
            sys.exit(f"the trigger of {unwatched} is missing or disabled; run postgres_sync.sql")
        for name in [table["name"] for table in storage if table["fires"] == "O"]:
            with database.transaction():
                database.execute(FIRE_ALWAYS.format(name).encode())
        if not in_pass and (storage != passed_storage or time.time() >= renew_at):
            passed_storage, renew_at = storage, math.inf
            in_pass = sorted(sent.ids.union(database.execute(ALL_IDS).fetchall()[0]["ids"]), reverse=True)
        rows = database.execute(NEXT, [in_pass[-SLICE:]]).fetchall()
        del in_pass[-SLICE:]
        if not rows:
            time.sleep(0.1)
            continue
        sent.add({row["id"] for row in rows if row["active"]})
        refusals, half_life = send_all(claim, rows)
        renew_at = min(renew_at, half_life)
        database.execute(DONE, [[seq for row in rows for seq in row["seqs"]], [row["id"] for row in rows], refusals])


def main() -> None:
    client = Nearwatch(
        os.environ.get("NEARWATCH_URL", "http://127.0.0.1:7700"),
        token=os.environ.get("NEARWATCH_TOKEN"),
        ca=os.environ.get("NEARWATCH_CA"),
    )
    # Before the first read: from now on nothing that an earlier process has read can be stored.
    claim = client.claim("postgres-listings")
    sent = SentFile(Path(os.environ.get("NEARWATCH_SENT", "nearwatch_sent.txt")))
    with psycopg.connect(os.environ["DATABASE_URL"], autocommit=True, row_factory=dict_row) as database:
        follow(claim, database, sent)


if __name__ == "__main__":
    main()
