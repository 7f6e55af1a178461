"""The example that keeps the posts equal to a table, on a real PostgreSQL."""

import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
from scripted import PATIENCE, ROOT
from servers import LAUNCHER, Server, folder, kill, run, until

from nearwatch import LivePost, Nearwatch

EXAMPLES = ROOT / "clients/python/examples"
IDS = 400


def start_postgres(test: unittest.TestCase) -> str:
    """It listens only on a socket in its own folder. Gives the URL, with no user."""
    debians = sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
    programs = (debians[-1] if debians else Path(shutil.which("initdb") or "initdb")).parent
    home = folder(test)
    user = "nobody" if os.getuid() == 0 else None
    if user:
        shutil.chown(home, user)
    run(programs / "initdb", "-D", "data", "-U", "admin", "-A", "trust", "-E", "UTF8", "--no-sync", cwd=home, user=user)
    control = [programs / "pg_ctl", "-D", "data", "-l", "log"]
    run(*control, "-o", f"-k {home} -c listen_addresses='' -c fsync=off", "start", cwd=home, user=user)
    test.addCleanup(run, *control, "-m", "immediate", "stop", cwd=home, user=user)
    return f"postgresql:///postgres?host={home}"


class PostgresSync(unittest.TestCase):
    def set_up(self, partitions: str = "", *server_options: str) -> None:
        """The table's owner is no superuser, and the site writes as a role that has rights on that table alone."""
        cluster_url = start_postgres(self)
        self.admin = self.enterContext(psycopg.connect(f"{cluster_url}&user=admin", autocommit=True))
        self.admin.execute("CREATE ROLE site LOGIN; CREATE SCHEMA site AUTHORIZATION site; CREATE ROLE app LOGIN")
        self.admin.execute("ALTER ROLE app SET search_path = site; GRANT USAGE ON SCHEMA site TO app")
        self.database_url, self.app_url = f"{cluster_url}&user=site", f"{cluster_url}&user=app"
        self.database = self.enterContext(psycopg.connect(self.database_url, autocommit=True))
        source = (EXAMPLES / "postgres_sync.py").read_text()
        table = next(line for line in source.splitlines() if "CREATE TABLE" in line)
        self.database.execute(f"{table.rstrip(';')} {partitions}; GRANT ALL ON listings TO app")
        self.insert(0, 99)
        self.database.execute((EXAMPLES / "postgres_sync.sql").read_text())
        self.server = Server(self, *server_options)
        self.client = self.enterContext(Nearwatch(self.server.url))

    def insert(self, first: int, last: int) -> None:
        rows = f"SELECT n, 'old', 9.50, 1, 2, true FROM generate_series({first}, {last}) n"
        self.database.execute(f"INSERT INTO listings {rows}")

    def start_sync(self) -> subprocess.Popen[bytes]:
        """Returns once it has claimed its source."""

        def epoch() -> object:
            return self.client.call("GET", "/v1/sources/postgres-listings").get("epoch")

        before = epoch()
        places = {"DATABASE_URL": self.database_url, "NEARWATCH_URL": self.server.url}
        environment = {**places, "PYTHONPATH": str(ROOT / "clients/python/src")}
        process = subprocess.Popen(
            [sys.executable, EXAMPLES / "postgres_sync.py"], env=environment, cwd=self.server.dir
        )
        self.addCleanup(kill, process)
        until("a claim", lambda: epoch() != before)
        return process

    def value(self, query: str) -> int:
        return int(self.database.execute(query).fetchall()[0][0])

    def await_sending(self) -> None:
        goal = self.value("SELECT coalesce(max(seq), 0) + 300 FROM nearwatch_queue")
        until("changes to be sent", lambda: self.value("SELECT coalesce(min(seq), 0) FROM nearwatch_queue") > goal)

    def await_post(self, id: int, text: str | None) -> None:
        until(f"{id} to be {text}", lambda: ((post := self.client.live_post(str(id))) and post["text"]) == text)

    def await_equal(self) -> None:
        until("an empty queue", lambda: self.value("SELECT count(*) FROM nearwatch_queue") == 0)
        rows = self.database.execute(
            "SELECT id::text, title, price::float8, lat, lon FROM listings WHERE active AND lat <= 90"
        ).fetchall()

        def differences() -> set[object]:
            with ThreadPoolExecutor(16) as threads:
                posts = filter(None, threads.map(self.client.live_post, map(str, range(IDS))))
            return {(p["id"], p["text"], p["attributes"]["price"], p["lat"], p["lon"]) for p in posts} ^ set(rows)

        with suppress(AssertionError):
            until("equal posts", lambda: not differences())
        self.assertEqual(differences(), set())

    def trade(self, seed: int, over: threading.Event) -> None:
        """Its transactions overlap with others', so they commit out of the queue's order."""
        dice = random.Random(seed)
        changes = [
            "INSERT INTO listings VALUES (%(id)s, 'bike ' || %(n)s, 5.25, 3, 4, true) ON CONFLICT DO NOTHING",
            "UPDATE listings SET title = 'vélo ' || %(n)s, price = %(n)s, lat = 5 WHERE id = %(id)s",
            "UPDATE listings SET active = NOT active WHERE id = %(id)s",
            "UPDATE listings SET lat = 91 WHERE id = %(id)s AND %(n)s < 100",
            "UPDATE listings SET id = %(n)s WHERE id = %(id)s",
            "DELETE FROM listings WHERE id = %(id)s AND %(n)s < 200",
        ]
        with psycopg.connect(self.app_url, autocommit=True) as database:
            while not over.is_set():
                clashes = psycopg.errors.UniqueViolation, psycopg.errors.DeadlockDetected
                with suppress(*clashes), database.transaction(force_rollback=dice.random() < 0.1):
                    for _ in range(3):
                        database.execute(dice.choice(changes), {"id": dice.randrange(IDS), "n": dice.randrange(IDS)})
                    over.wait(dice.random() / 20)

    def test_posts_equal_the_table_through_kills_and_a_frozen_process_that_returns(self) -> None:
        self.set_up()
        over = threading.Event()
        with ThreadPoolExecutor(4) as threads:
            traders = [threads.submit(self.trade, seed, over) for seed in range(4)]
            try:
                for _ in range(3):
                    killed = self.start_sync()
                    self.await_sending()
                    kill(killed)
                frozen = self.start_sync()
                self.await_sending()
                frozen.send_signal(signal.SIGSTOP)
                self.start_sync()
                self.await_sending()
                frozen.send_signal(signal.SIGCONT)
                self.assertEqual(frozen.wait(PATIENCE), 1)
                self.server.kill()
                self.server.start()
                self.await_sending()
            finally:
                over.set()
            for trader in traders:
                trader.result()
        self.await_equal()

    def test_a_late_commit_a_bad_row_a_restore_and_a_truncate(self) -> None:
        self.set_up()
        sync = self.start_sync()
        self.await_post(99, "old")
        with psycopg.connect(self.database_url) as slow:
            slow.execute("UPDATE listings SET title = 'late' WHERE id = 1")
            self.database.execute("UPDATE listings SET title = repeat('long ', 4000) WHERE id = 2")
            self.await_post(2, None)
        self.await_post(1, "late")
        self.assertEqual(self.value("SELECT id FROM nearwatch_sent WHERE refusal LIKE '%16%'"), 2)

        run(LAUNCHER, "backup", "backup", "--cluster=data/description.json", cwd=self.server.dir)
        self.database.execute("DELETE FROM listings WHERE id < 50")
        self.await_equal()
        self.server.kill()
        run(LAUNCHER, "restore", "backup", "--single", "--dir=restored", cwd=self.server.dir)
        self.server.start("restored")
        self.await_post(1, "late")
        self.database.execute("UPDATE listings SET price = 1 WHERE id = 60")
        self.assertEqual(sync.wait(PATIENCE), 1)
        self.start_sync()
        self.await_post(1, None)
        self.await_equal()

        # It also removes the rows that its snapshot lacks.
        with psycopg.connect(self.app_url) as job:
            job.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM listings")
            self.insert(100, 109)
            self.await_post(109, "old")
            job.execute("TRUNCATE listings")
        self.await_equal()

    def test_rows_that_come_and_go_unusually(self) -> None:
        self.set_up(
            """PARTITION BY RANGE (id);
            CREATE TABLE low PARTITION OF listings FOR VALUES FROM (0) TO (50);
            CREATE TABLE high PARTITION OF listings FOR VALUES FROM (50) TO (MAXVALUE)"""
        )
        sync = self.start_sync()
        self.await_equal()
        with psycopg.connect(self.app_url) as loader:
            loader.execute("SET search_path = ''; UPDATE site.listings SET title = 'loaded' WHERE id = 1")
        self.admin.execute("SET session_replication_role = replica; DELETE FROM site.listings WHERE id = 2")
        self.await_equal()
        for change in [
            "TRUNCATE low",
            "ALTER TABLE listings DETACH PARTITION high",
            "ALTER TABLE listings ATTACH PARTITION high DEFAULT",
            "ALTER TABLE high DISABLE TRIGGER USER; DELETE FROM high WHERE id = 50;"
            "ALTER TABLE high ENABLE TRIGGER USER",
        ]:
            self.database.execute(change)
            self.await_equal()
        self.admin.execute("DELETE FROM site.listings WHERE id = 51")
        self.await_equal()

        # The database goes back to before these rows.
        self.insert(100, 109)
        self.await_equal()
        self.database.execute("DROP TRIGGER nearwatch_rows ON listings")
        self.assertEqual(sync.wait(PATIENCE), 1)
        self.database.execute("DELETE FROM listings WHERE id >= 100; DELETE FROM nearwatch_sent WHERE id >= 100")
        self.database.execute((EXAMPLES / "postgres_sync.sql").read_text())
        self.start_sync()
        self.await_equal()

    def test_changes_go_ahead_of_a_pass_and_posts_are_renewed(self) -> None:
        self.set_up("", "--set=post_lifetime_seconds=10")
        self.insert(100, 999)
        self.database.execute("DELETE FROM nearwatch_queue; UPDATE listings SET title = 'changed' WHERE id = 999")
        with psycopg.connect(self.database_url) as holder:
            # It holds the program up once that has sent its first round.
            holder.execute("SELECT FROM nearwatch_queue FOR UPDATE")
            self.start_sync()
            first = self.await_stored("999")
            self.assertIsNone(self.client.live_post("998"))
        self.assertEqual(first["text"], "changed")
        end = self.await_stored("0")["lifetime_expires_at"]
        until("a renewal", lambda: self.await_stored("0")["lifetime_expires_at"] > end)

    def await_stored(self, id: str) -> LivePost:
        deadline = time.monotonic() + PATIENCE
        while not (post := self.client.live_post(id)):
            self.assertLess(time.monotonic(), deadline, f"gave up waiting for the post {id}")
        return post
