"""What a program's forks, signals and callbacks do to the client."""

import itertools
import json
import os
import signal
import subprocess
import sys
import threading
import unittest
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from types import FrameType
from typing import Any

from scripted import PATIENCE, Answer, Request, play, serve
from test_streams import delta, end, progress, results, stream

from nearwatch import Nearwatch, NearwatchError, Progress

# It forks as uWSGI does, without Python's hooks, which is safe only while no other thread runs.
FORKS_IN_C = """
import _thread, ctypes, os, sys, time, nearwatch
client = nearwatch.Nearwatch(sys.argv[1])
client.withdraw("parent")
while _thread._count():
    time.sleep(0.01)
if ctypes.PyDLL(None).fork() == 0:
    client.withdraw("child")
    os._exit(0)
os.wait()
client.withdraw("parent")
"""


class Alarm(TimeoutError):
    pass


@contextmanager
def raising_at(step: int) -> Iterator[list[bool]]:
    """Raises where Python may run a signal's handler: as a function begins, or as one in C returns."""
    steps = itertools.count()
    raised: list[bool] = []

    def count(frame: FrameType, event: str, _: Any) -> None:
        # Python drops what is raised while it tidies up.
        is_tidying = frame.f_code.co_name in ("<genexpr>", "_remove", "__del__")
        is_own = frame.f_code.co_filename.endswith(("contextlib.py", "test_interruptions.py"))
        if event in ("call", "c_return") and not is_tidying and not is_own and next(steps) == step:
            raised.append(True)
            raise Alarm

    sys.setprofile(count)
    try:
        yield raised
    finally:
        sys.setprofile(None)


def stored(request: Request) -> Answer:
    return Answer(200, "\n".join('{"position":1}' for _ in request.body.splitlines()))


class Signals(unittest.TestCase):
    def test_writes_go_on_in_order_wherever_a_handler_raises(self) -> None:
        sent: list[str] = []

        def store(request: Request) -> Answer:
            sent.extend(json.loads(line)["id"] for line in request.body.splitlines())
            return stored(request)

        url = serve(self, store)
        for step in itertools.count():
            client = Nearwatch(url)
            sent.clear()
            with suppress(Alarm), raising_at(step) as raised:
                client.later.withdraw("first").add_done_callback(lambda _: None)
            client.later.withdraw("second").result(PATIENCE)
            client.close()
            self.assertIn(sent, [["first", "second"], ["second"]])
            if not raised:
                break
        self.assertGreater(step, 20)

    def test_a_stream_loses_no_event_wherever_a_handler_raises(self) -> None:
        url, _ = play(self, stream(delta(5, [3], [3]), delta(6, [3, 6], [6]), end(7)))
        for step in itertools.count():
            watch = Nearwatch(url).watch("s")
            events: list[object] = []
            with suppress(Alarm), raising_at(step) as raised:
                for event in watch:
                    events += [event]
            events += watch
            self.assertEqual((results(events), len(events)), ([[5, 3], [6, 3, 6]], 3))
            if not raised:
                break
        self.assertGreater(step, 5)

    def test_a_handlers_timeout_is_not_taken_for_the_gateways(self) -> None:
        def ring(*_: object) -> None:
            if not heard.is_set():
                heard.set()
                raise Alarm

        def answer(_: Request) -> Answer:
            # One that comes just before a wait is not heard until that ends.
            while not heard.wait(0.01):
                signal.pthread_kill(caller, signal.SIGUSR1)
            return Answer(400)

        caller = threading.get_ident()
        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, ring))
        client = Nearwatch(serve(self, answer))
        calls: list[Callable[[], object]] = [lambda: client.read("s"), lambda: next(client.watch("s"))]
        for call in calls:
            heard = threading.Event()
            self.assertRaises(Alarm, call)


class Exceptions(unittest.TestCase):
    def test_a_stream_that_was_refused_says_so_each_time(self) -> None:
        watch = Nearwatch(play(self, Answer(401))[0]).watch("s")
        for _ in range(2):
            self.assertRaises(NearwatchError, next, watch)

    def test_a_list_goes_on_after_a_page_has_failed(self) -> None:
        pages = ['{"subscriptions":[{"id":"a"}],"cursor":"c"}', '{"subscriptions":[{"id":"b"}]}']
        url, requests = play(self, Answer(200, pages[0]), Answer(503), Answer(200, pages[1]))
        listed = Nearwatch(url, patience=0).subscriptions("ann")
        self.assertEqual(next(listed)["id"], "a")
        self.assertRaises(NearwatchError, next, listed)
        self.assertEqual([each["id"] for each in listed], ["b"])
        self.assertIn("cursor=c", requests[2].path)

    def test_a_callback_that_exits_stops_no_write_and_no_other_callback(self) -> None:
        released, called = threading.Event(), threading.Event()
        client = Nearwatch(serve(self, lambda request: stored(request) if released.wait(PATIENCE) else Answer(0)))
        first, second = client.later.withdraw("a"), client.later.withdraw("b")
        first.add_done_callback(lambda _: sys.exit("a bad row"))
        first.add_done_callback(lambda _: called.set())
        with self.assertLogs("nearwatch"):
            released.set()
            second.result(PATIENCE)
        self.assertTrue(called.is_set())


class Forks(unittest.TestCase):
    def test_a_child_has_its_own_connections_and_source(self) -> None:
        requests: list[Request] = []

        def store(request: Request) -> Answer:
            requests.append(request)
            return Answer(200, stored(request).body, keeps_alive=True)

        subprocess.run([sys.executable, "-c", FORKS_IN_C, serve(self, store)], check=True, timeout=PATIENCE)
        first, child, last = [(each.port, each.headers["Nearwatch-Fence"]) for each in requests if each.body]
        self.assertEqual(first, last)
        self.assertFalse(set(first) & set(child))

    def test_a_child_resumes_a_stream_on_a_connection_of_its_own(self) -> None:
        url, requests = play(self, stream(progress(4), hangs=True), stream(progress(5)))
        with Nearwatch(url, silence=PATIENCE).watch("s") as watch:
            self.assertEqual(next(watch), Progress(4, "r"))
            with warnings.catch_warnings(action="ignore"):
                child = os.fork()
            if child == 0:
                try:
                    os._exit(0 if next(watch) == Progress(5, "r") else 1)
                finally:
                    os._exit(2)
            self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.assertEqual(requests[1].json()["known_at"], 4)
