"""Keeps Nearwatch's posts equal to the active rows of a PostgreSQL table. See docs/python.md.

    CREATE TABLE listings (id bigint PRIMARY KEY, title text, price numeric, lat float8, lon float8, active boolean);

It needs psycopg 3, the triggers of postgres_sync.sql, and DATABASE_URL. It exits on any failure, so run it under a
supervisor.
"""

import os
import time
from concurrent.futures import Future
from typing import Any

import psycopg
from psycopg.rows import dict_row

from nearwatch import Claim, Nearwatch, NearwatchError, Receipt

Row = dict[str, Any]

# An equal put changes nothing, so this is harmless. It loads the table at first, and mends a restored backup.
QUEUE_ALL = "INSERT INTO nearwatch_queue (id) SELECT id FROM listings UNION SELECT id FROM nearwatch_sent"

# Each row as it is now. A change that commits later has its own place in the queue, whatever its number.
NEXT = """
    SELECT queued.id, queued.seqs, title, price, lat, lon, active
    FROM (SELECT id, array_agg(seq) AS seqs
          FROM (SELECT * FROM nearwatch_queue ORDER BY seq LIMIT 2000) AS head GROUP BY id) AS queued
    LEFT JOIN listings USING (id)"""

DONE = """
    WITH done AS (DELETE FROM nearwatch_queue WHERE seq = ANY(%s::bigint[]))
    INSERT INTO nearwatch_sent SELECT * FROM unnest(%s::bigint[], %s::text[])
    ON CONFLICT (id) DO UPDATE SET refusal = excluded.refusal"""


def send(claim: Claim, row: Row) -> Future[Receipt]:
    """Change this and NEXT to suit your table."""
    if not row["active"]:
        return claim.later.withdraw(str(row["id"]))
    return claim.later.put(
        str(row["id"]), lat=row["lat"], lon=row["lon"], text=row["title"], attributes={"price": row["price"]}
    )


def refusal(claim: Claim, row: Row, write: Future[Receipt]) -> str | None:
    """A row that cannot be a post must not stop the others, nor stay live as it was before."""
    try:
        write.result()
    except NearwatchError as failure:
        if not failure.invalid:
            raise
        claim.withdraw(str(row["id"]))
        return failure.message
    return None


def main() -> None:
    client = Nearwatch(
        os.environ.get("NEARWATCH_URL", "http://127.0.0.1:7700"),
        token=os.environ.get("NEARWATCH_TOKEN"),
        ca=os.environ.get("NEARWATCH_CA"),
    )
    # Before the first read: from now on nothing that an earlier process has read can be stored.
    claim = client.claim("postgres-listings")
    with psycopg.connect(os.environ["DATABASE_URL"], autocommit=True, row_factory=dict_row) as database:
        database.execute(QUEUE_ALL)
        while True:
            rows = database.execute(NEXT).fetchall()
            if not rows:
                time.sleep(0.1)
                continue
            writes = [send(claim, row) for row in rows]
            refusals = [refusal(claim, row, write) for row, write in zip(rows, writes, strict=True)]
            seqs = [seq for row in rows for seq in row["seqs"]]
            database.execute(DONE, [seqs, [row["id"] for row in rows], refusals])


if __name__ == "__main__":
    main()
