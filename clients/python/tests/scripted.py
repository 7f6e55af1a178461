"""A server that answers as a test tells it to."""

import json
import threading
import unittest
from collections.abc import Callable
from dataclasses import dataclass, field
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[3]

# Only ends a test that would hang.
PATIENCE = 180


@dataclass
class Request:
    method: str
    path: str
    headers: Message
    body: str
    port: int

    def json(self) -> Any:
        return json.loads(self.body)


@dataclass
class Answer:
    status: int
    """0 breaks the connection."""
    body: str = ""
    headers: dict[str, str] = field(default_factory=dict)
    hangs: bool = False
    """The connection then stays open and silent."""
    keeps_alive: bool = False


def serve(test: unittest.TestCase, answer: Callable[[Request], Answer]) -> str:
    """Gives its URL."""
    over = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
            said = answer(Request(self.command, self.path, self.headers, body, self.client_address[1]))
            if said.status:
                self.send_response(said.status)
                for name, value in said.headers.items():
                    self.send_header(name, value)
                if said.keeps_alive:
                    self.send_header("Connection", "keep-alive")
                    self.send_header("Content-Length", str(len(said.body.encode())))
                self.end_headers()
                self.wfile.write(said.body.encode())
            if said.hangs:
                over.wait()

        do_POST = do_GET

        def log_message(self, format: str, *args: object) -> None:
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
    test.addCleanup(server.server_close)
    test.addCleanup(server.shutdown)
    test.addCleanup(over.set)
    return f"http://127.0.0.1:{server.server_port}"


def play(test: unittest.TestCase, *answers: Answer) -> tuple[str, list[Request]]:
    """Each request takes the next answer. The last is repeated."""
    requests: list[Request] = []

    def answer(request: Request) -> Answer:
        requests.append(request)
        return answers[min(len(requests), len(answers)) - 1]

    return serve(test, answer), requests
