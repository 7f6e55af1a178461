"""Real servers, on the ports from NEARWATCH_TEST_PORT."""

import os
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path

from scripted import PATIENCE, ROOT

PORT = int(os.environ.get("NEARWATCH_TEST_PORT", "16000"))
LAUNCHER = ROOT / "bin/nearwatch"


def folder(test: unittest.TestCase) -> Path:
    return Path(test.enterContext(tempfile.TemporaryDirectory()))


def until(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"gave up waiting for {what}")
        time.sleep(0.05)


def run(*command: object, cwd: Path | None = None, user: str | None = None) -> str:
    words = [str(word) for word in command]
    done = subprocess.run(words, cwd=cwd, user=user, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if done.returncode:
        raise AssertionError(f"{words} printed {done.stdout}")
    return done.stdout


def kill(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()


class Server:
    """`nearwatch up --single`."""

    def __init__(self, test: unittest.TestCase, *options: str) -> None:
        self.dir = folder(test)
        self.url = f"{'https' if any('--keys' in option for option in options) else 'http'}://127.0.0.1:{PORT}"
        self._options = options
        test.addCleanup(self.kill)
        self.start()

    def start(self, data: str = "data") -> None:
        output = self.dir / "output"
        command = [str(LAUNCHER), "up", "--single", f"--dir={data}", f"--port={PORT}", *self._options]
        with output.open("w") as log:
            self._process = subprocess.Popen(command, cwd=self.dir, stdout=log, stderr=log)
        until("the server", lambda: "ready http" in output.read_text() or self._process.poll() is not None)
        assert self._process.poll() is None, output.read_text()

    def kill(self) -> None:
        kill(self._process)
