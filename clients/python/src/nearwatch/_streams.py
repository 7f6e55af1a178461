"""Streams of events that outlive their connections."""

import os
import socket
import threading
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Generator, Iterator
from contextlib import suppress
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPMessage, HTTPResponse
from typing import Any, Generic, Self, TypeVar

from ._errors import NearwatchError
from ._gateways import Gateway, Gateways, Patience
from ._json import parse
from ._pulse import Pulse
from ._threads import apart
from ._types import HeldUp, Interrupted

E = TypeVar("E")

_READ_BYTES = 64 << 10


@dataclass(frozen=True)
class Event:
    name: str
    id: str
    text: str

    def data(self) -> dict[str, Any]:
        data = parse(self.text)
        if not isinstance(data, dict):
            raise NearwatchError(0, "an event could not be read")
        return data


class Stream(ABC, Generic[E]):
    """An iterator that connects when it is first read, and reconnects until it is closed.

    It raises a `NearwatchError` only if a gateway refuses it for good. It waits for its reader.

    An exception from a signal's handler ends only the wait for an event, and the stream can be read on.
    """

    def __init__(self, gateways: Gateways, silence: float, pace: float) -> None:
        self._gateways = gateways
        self._silence = silence
        self._pulse = Pulse(silence + pace)
        self._patience = Patience()
        self._closed = threading.Event()
        self._reading = threading.Lock()
        self._connection: HTTPConnection | None = None
        self._socket: socket.socket | None = None
        self._events = self._follow()
        self._pid = os.getpid()
        self._ready: deque[E | HeldUp | Interrupted] = deque()
        # What follows the ready events, for good.
        self._end: Exception | None = None

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> E | HeldUp | Interrupted:
        while not self._closed.is_set():
            if self._ready:
                # Python runs a signal's handler after a call such as `popleft`, which would lose the event.
                event = self._ready[0]
                del self._ready[0]
                return event
            if self._end:
                raise self._end.with_traceback(None)
            if self._pid != os.getpid():
                self._leave_connection_to_parent()
            apart(self._fetch)
        raise StopIteration

    def _leave_connection_to_parent(self) -> None:
        if self._reading.locked():
            raise RuntimeError("the stream was being read when the process forked; open another")
        self._events.close()
        self._events, self._pid = self._follow(), os.getpid()

    def _fetch(self) -> None:
        """Makes at least one event ready, and all others that have arrived with it."""
        with self._reading:
            try:
                if not self._ready and not self._end:
                    while (event := next(self._events)) is not None or not self._ready:
                        if event is not None:
                            self._ready.append(event)
            except Exception as end:
                self._end = end
        self._let_go_if_closed()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the iteration. Any thread may call this, and so may a signal handler."""
        self._closed.set()
        if (own := self._socket) and self._pid == os.getpid():
            with suppress(OSError):
                socket.socket.shutdown(own, socket.SHUT_RDWR)
        self._let_go_if_closed()

    def _let_go_if_closed(self) -> None:
        if self._closed.is_set() and self._reading.acquire(blocking=False):
            try:
                self._events.close()
            finally:
                self._reading.release()

    @abstractmethod
    def _open(self, gateway: Gateway) -> HTTPResponse: ...

    @abstractmethod
    def _begin(self, headers: HTTPMessage) -> Iterator[E]: ...

    @abstractmethod
    def _take(self, event: Event) -> Iterator[E]: ...

    def _is_wanted(self) -> bool:
        return not self._closed.is_set()

    def _progressed(self, position: int) -> bool:
        self._patience = Patience()
        return self._pulse.progressed(position)

    def _request(self, gateway: Gateway, method: str, path: str, body: bytes | None, timeout: float) -> HTTPResponse:
        self._hang_up()
        self._connection = gateway.connect(self._silence)
        self._socket = own = self._connection.sock
        if self._closed.is_set():
            raise NearwatchError(0, "the stream was closed")
        own.settimeout(timeout)
        answer = gateway.send(self._connection, method, path, body)
        # The connection has let go of it if the answer will close it, but that still reads from it.
        with suppress(OSError):
            own.settimeout(self._silence)
        return answer

    def _hang_up(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = self._socket = None

    def _follow(self) -> Generator[E | HeldUp | Interrupted | None, None, None]:
        """Gives None before each wait."""
        while self._is_wanted():
            gateway = self._gateways.current
            try:
                with self._open(gateway) as answer:
                    if answer.status != 200:
                        gateway.body_of(answer)
                    self._pulse.connected()
                    yield from self._begin(answer.headers)
                    yield from self._read(gateway, answer)
            except NearwatchError as failure:
                self._hang_up()
                if self._closed.is_set():
                    return
                self._gateways.blame(gateway, failure)
                if not failure.passing:
                    raise
                yield Interrupted(failure)
                yield None
                self._closed.wait(self._patience.next_pause())
            finally:
                self._hang_up()

    def _lines(self, gateway: Gateway, answer: HTTPResponse) -> Iterator[bytes | HeldUp | None]:
        begun: list[bytes] = []
        while True:
            yield None
            asked_at = time.monotonic()
            with gateway.failures():
                arrived = answer.read1(_READ_BYTES)
            if not arrived:
                raise NearwatchError(0, "the stream was closed")
            if self._pulse.waited(time.monotonic() - asked_at):
                yield HeldUp(self._pulse.progress)
            begun.append(arrived)
            if b"\n" in arrived:
                *lines, rest = b"".join(begun).split(b"\n")
                begun = [rest]
                yield from lines

    def _read(self, gateway: Gateway, answer: HTTPResponse) -> Iterator[E | HeldUp | None]:
        name = last_id = data = ""
        for line in self._lines(gateway, answer):
            if not self._is_wanted():
                return
            if not isinstance(line, bytes):
                yield line
                continue
            match line.decode(errors="replace").rstrip("\r\n").partition(":"):
                case "event", _, value:
                    name = value.strip()
                case "id", _, value:
                    last_id = value.strip()
                case "data", _, value:
                    data = value
                case "", "", "" if data:
                    yield from self._take(Event(name, last_id, data))
                    self._pulse.heard_event()
                    data = ""
