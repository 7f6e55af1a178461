"""The client on a real server, and as pip installs it."""

import re
import sys
import tarfile
import tomllib
import unittest
from decimal import Decimal
from pathlib import Path

from scripted import PATIENCE, ROOT
from servers import LAUNCHER, Server, folder, run

from nearwatch import Change, Ended, Nearwatch, NearwatchError, PostAlerts, Progress, Result, Resumable

VERSION = tomllib.loads((ROOT / "clients/python/pyproject.toml").read_text())["project"]["version"]


class OnARealServer(unittest.TestCase):
    def test_every_call_with_keys(self) -> None:
        keys = folder(self) / "keys"
        run(LAUNCHER, "keys", keys)
        url = Server(self, f"--keys={keys}").url
        token = (keys / "operate.tokens").read_text().splitlines()[-1]
        client = self.enterContext(Nearwatch(url, token=token, ca=keys / "ca.crt"))
        for stranger, status in [(Nearwatch(url, token=token), 495), (Nearwatch(url, ca=keys / "ca.crt"), 401)]:
            with stranger, self.assertRaises(NearwatchError) as raised:
                stranger.withdraw("a")
            self.assertEqual((raised.exception.status, raised.exception.passing), (status, False))

        search = client.subscribe(lat=1, lon=2, keywords=["vélo"], k=2, owner="a b+c", where={"price": {"max": 9}}).id
        with client.changes() as changes:
            self.assertIsInstance(next(changes), Resumable)
            first = client.put("x//..", lat=1, lon=2, text="Vélo 🚲", attributes={"price": Decimal("8.50")}, data=2**70)
            change = next(each for each in changes if isinstance(each, Change))
        self.assertEqual((change.id, change.order), (search, [first.position]))
        client.post("dear", lat=1, lon=2, text="vélo", attributes={"price": 10})
        self.assertEqual([(m["text"], m["data"]) for m in client.read(search)["matches"]], [("Vélo 🚲", 2**70)])
        self.assertEqual(client.explain(search, "dear")["failed"], ["where.price"])
        post = client.live_post("x//..")
        self.assertEqual(post and post["data_json"], str(2**70))
        self.assertTrue(client.withdraw("x//..").removed)
        self.assertIsNone(client.live_post("x//.."))
        path = f"/v1/subscriptions/{search}?token={client.read_token(search)}"
        with Nearwatch(url, ca=keys / "ca.crt") as browser:
            self.assertEqual(browser.call("GET", path)["matches"], [])
        self.assertIn(search, client.read_token([search]))

        many = [client.later.subscribe(lat=1, lon=2, keywords=["x"], k=1, owner="many") for _ in range(1500)]
        bad = client.later.subscribe(lat=91, lon=2, keywords=["x"], k=1)
        self.assertIn("lat", str(bad.exception(PATIENCE)))
        ids = [each.result().id for each in many]
        self.assertEqual([each["id"] for each in client.subscriptions("many")], ids)
        self.assertEqual([each["id"] for each in client.subscriptions("a b+c")], [search])
        self.assertEqual(len(list(client.all_subscriptions())), 1501)

        earlier, later = client.claim("job"), client.claim("job")
        later.put("a", lat=1, lon=2, text="new")
        with self.assertRaises(NearwatchError) as raised:
            earlier.withdraw("a")
        self.assertTrue(raised.exception.fenced)
        self.assertIsNotNone(client.live_post("a"))

    def test_writes_watches_and_alerts_go_on_through_a_crash(self) -> None:
        server = Server(self)
        client = self.enterContext(Nearwatch(server.url, patience=PATIENCE))
        search = client.subscribe(lat=0, lon=0, keywords=["bike"], k=3, alert={}, data={"row": 7}).id
        watch = self.enterContext(client.watch(search))
        alerts = self.enterContext(client.alerts())
        next(each for each in watch if isinstance(each, Progress))
        next(alerts)

        writes = [client.later.post(f"p{n}", lat=(4000 - n) / 1000, lon=0, text="bike") for n in range(2000)]
        writes[0].result()
        server.kill()
        writes += [client.later.post(f"p{n}", lat=(4000 - n) / 1000, lon=0, text="bike") for n in range(2000, 4000)]
        server.start()
        positions = [each.result().position for each in writes]
        self.assertEqual(positions, sorted(set(positions)))

        alerted: set[int] = set()
        for event in alerts:
            if isinstance(event, PostAlerts):
                self.assertEqual([(each["id"], each["data"]) for each in event.alerts], [(search, {"row": 7})])
                alerted.add(event.post["position"])
            elif isinstance(event, Progress) and event.position >= positions[-1]:
                break
        self.assertEqual(sorted(alerted), positions)
        last = next(each for each in watch if isinstance(each, Result) and each.position >= positions[-1])
        self.assertEqual(last.matches, client.read(search)["matches"])
        self.assertEqual([match["id"] for match in last.matches], ["p3999", "p3998", "p3997"])
        paused = client.read(search)
        paused["paused"], paused["lat"] = True, 1
        client.resubscribe(search, paused)
        moved = next(each for each in watch if isinstance(each, Result))
        self.assertEqual(moved.matches, client.read(search)["matches"])
        self.assertLess(moved.matches[0]["distance_m"], last.matches[0]["distance_m"])
        self.assertEqual(client.read(search)["data_json"], '{"row":7}')
        client.unsubscribe(search)
        self.assertEqual(list(watch)[-1], Ended(search, "unsubscribed"))


class Installed(unittest.TestCase):
    def install(self, source: object) -> Path:
        """It fetches nothing, so the build uses this Python's setuptools."""
        home = folder(self)
        run(sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--target", home, source)
        self.assertTrue((home / "nearwatch/py.typed").exists())
        return home

    def test_the_manuals_example_runs_on_what_the_package_has(self) -> None:
        unpacked = folder(self)
        with tarfile.open(ROOT / f"target/nearwatch-{VERSION}.tar.gz") as package:
            package.extractall(unpacked, filter="data")
        top = unpacked / f"nearwatch-{VERSION}"
        home = self.install(top / "lib/python-client")
        example = re.findall("```python\n(.*?)```", (top / "docs/python.md").read_text(), re.DOTALL)[0]
        example = example.replace("http://127.0.0.1:7700", Server(self).url)
        self.assertEqual(run(sys.executable, "-E", "-c", example, cwd=home), "Red bike 356.1\n")

    def test_pip_takes_it_from_a_git_url(self) -> None:
        home = self.install(f"git+{ROOT.as_uri()}#subdirectory=clients/python")
        self.assertIn(str(home), run(sys.executable, "-E", "-c", "import nearwatch; print(nearwatch)", cwd=home))
