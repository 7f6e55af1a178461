"""HTTP to a list of gateways."""

import functools
import http.client
import math
import random
import re
import selectors
import ssl
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any
from urllib.parse import urlsplit

from ._errors import NearwatchError, foreign_answer, refusal, unsent
from ._json import parse
from ._threads import PerProcess, apart

# A gateway answers within 5 s, if only with a 503.
ANSWER_SECONDS = 10.0

# Less than gateways and common proxies keep an idle connection.
_IDLE_SECONDS = 30.0
_MOST_IDLE = 32

# As nginx calls it.
_UNTRUSTED = 495


class Patience:
    """The waits between the tries of one call: growing, jittered, and limited in all."""

    def __init__(self, seconds: float = math.inf) -> None:
        self._deadline = time.monotonic() + seconds
        self._wait = 0.1

    def wait_out(self, failure: NearwatchError) -> None:
        """Sleeps before the next try, or raises the failure if none should follow."""
        if not failure.passing or time.monotonic() >= self._deadline:
            raise failure
        time.sleep(self.next_pause())

    def next_pause(self) -> float:
        pause = self._wait * random.uniform(0.5, 1.5)
        self._wait = min(2 * self._wait, 2.0)
        return pause


class Gateway:
    """One gateway, and the idle connections to it. Any thread may call."""

    def __init__(self, url: str, token: str | None, tls: Callable[[], ssl.SSLContext]) -> None:
        parts = urlsplit(url)
        if not re.fullmatch(r"https?://[^/\s@?#]+(/[^\s?#]*)?", url) or not parts.hostname:
            raise ValueError("each gateway needs a URL such as http://127.0.0.1:7700")
        if token is not None and not re.fullmatch("[!-~]+", token):
            raise ValueError("a token is one word of printable ASCII")
        self.url = url.rstrip("/")
        self._tls = tls() if parts.scheme == "https" else None
        self._address = parts.hostname, parts.port or (443 if self._tls else 80)
        self._prefix = parts.path.rstrip("/")
        self._headers = {} if token is None else {"Authorization": f"Bearer {token}"}
        self._idle = PerProcess[deque[tuple[http.client.HTTPConnection, float]]](deque)

    def ask(self, method: str, path: str, body: bytes | None = None, headers: Mapping[str, str] | None = None) -> str:
        """One try, which gives the body of a 2xx answer."""
        connection = self._reuse() or self.connect(ANSWER_SECONDS)
        try:
            answer = self.send(connection, method, path, body, headers)
            text = self.body_of(answer)
        except BaseException:
            connection.close()
            raise
        if answer.will_close or len(self._idle.get()) >= _MOST_IDLE:
            connection.close()
        else:
            self._idle.get().append((connection, time.monotonic()))
        return text

    def _reuse(self) -> http.client.HTTPConnection | None:
        while True:
            try:
                connection, since = self._idle.get().pop()
            except IndexError:
                return None
            with selectors.DefaultSelector() as selector:
                selector.register(connection.sock, selectors.EVENT_READ)
                if time.monotonic() - since < _IDLE_SECONDS and not selector.select(0):
                    return connection
            connection.close()

    def connect(self, timeout: float) -> http.client.HTTPConnection:
        host, port = self._address
        connection = (
            http.client.HTTPSConnection(host, port, timeout=timeout, context=self._tls)
            if self._tls
            else http.client.HTTPConnection(host, port, timeout=timeout)
        )
        try:
            connection.connect()
        except ssl.SSLCertVerificationError as cause:
            connection.close()
            message = f"the certificate of {self.url} is not trusted: {cause.verify_message}; give its authority as ca"
            raise NearwatchError(_UNTRUSTED, message) from cause
        except OSError as cause:
            connection.close()
            raise unsent(self._no_answer(cause)) from cause
        return connection

    def send(
        self,
        connection: http.client.HTTPConnection,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> http.client.HTTPResponse:
        with self.failures():
            connection.request(method, self._prefix + path, body, {**self._headers, **(headers or {})})
            return connection.getresponse()

    def body_of(self, answer: http.client.HTTPResponse) -> str:
        """Raises unless it is a 2xx. A redirect could turn a write into a GET, and lead to anybody's answer."""
        with self.failures(), answer:
            text = answer.read().decode(errors="replace")
        if answer.status // 100 != 2:
            raise refusal(answer.status, parse(text))
        return text

    @contextmanager
    def failures(self) -> Iterator[None]:
        try:
            yield
        except (OSError, http.client.HTTPException) as cause:
            raise self._no_answer(cause) from cause

    def _no_answer(self, cause: Exception) -> NearwatchError:
        return NearwatchError(0, f"no answer from {self.url}: {cause}")

    def close(self) -> None:
        while connection := self._reuse():
            connection.close()


class Gateways:
    """It stays with one gateway until that one fails."""

    def __init__(self, members: Sequence[Gateway], patience: float, first: int) -> None:
        self.members = members
        self.patience = patience
        self._index = first % len(members)

    @property
    def current(self) -> Gateway:
        return self.members[self._index]

    def from_next(self) -> "Gateways":
        """The same gateways, for a caller that moves among them by itself."""
        return Gateways(self.members, self.patience, self._index + 1)

    def blame(self, gateway: Gateway, failure: NearwatchError) -> None:
        """If the failure may pass, turns to the next gateway, unless another caller already has."""
        if (failure.passing or failure.status == _UNTRUSTED) and self.current is gateway:
            self._index = (self.members.index(gateway) + 1) % len(self.members)

    def call(self, method: str, path: str, is_own: Callable[[dict[str, Any]], bool], body: bytes | None = None) -> Any:
        """Retries passing failures. `is_own` tells a gateway's answer from what a proxy may send in its place."""

        def answer_of(gateway: Gateway) -> Any:
            return parse(gateway.ask(method, path, body))

        patience = Patience(self.patience)
        while True:
            gateway = self.current
            try:
                answer = apart(functools.partial(answer_of, gateway))
                if not (isinstance(answer, dict) and is_own(answer)):
                    raise foreign_answer()
                return answer
            except NearwatchError as failure:
                self.blame(gateway, failure)
                patience.wait_out(failure)
