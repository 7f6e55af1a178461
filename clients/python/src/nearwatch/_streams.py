"""Streams of events that outlive their connections."""

import socket
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Generator, Iterator
from contextlib import suppress
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPMessage, HTTPResponse
from typing import Any, Generic, Self, TypeVar

from ._errors import NearwatchError
from ._gateways import Gateway, Gateways, Patience
from ._json import parse
from ._pulse import Pulse
from ._types import HeldUp, Interrupted

E = TypeVar("E")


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
    """

    def __init__(self, gateways: Gateways, silence: float, pace: float) -> None:
        self._gateways = gateways
        self._silence = silence
        self._pulse = Pulse(silence + pace)
        self._patience = Patience()
        self._closed = threading.Event()
        self._reading = threading.RLock()
        self._connection: HTTPConnection | None = None
        self._socket: socket.socket | None = None
        self._events = self._follow()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> E | HeldUp | Interrupted:
        with self._reading:
            event = None if self._closed.is_set() else next(self._events)
            if event is None or self._closed.is_set():
                self._events.close()
                raise StopIteration
            return event

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the iteration. Any thread may call this, and so may a signal handler."""
        self._closed.set()
        if own := self._socket:
            with suppress(OSError):
                socket.socket.shutdown(own, socket.SHUT_RDWR)
        if self._reading.acquire(blocking=False):
            # A signal handler finds it running, and its reader then closes it.
            with suppress(ValueError):
                self._events.close()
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

    def _follow(self) -> Generator[E | HeldUp | Interrupted, None, None]:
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
                self._closed.wait(self._patience.next_pause())
            finally:
                self._hang_up()

    def _read(self, gateway: Gateway, answer: HTTPResponse) -> Iterator[E | HeldUp]:
        name = last_id = data = ""
        while self._is_wanted():
            asked_at = time.monotonic()
            with gateway.failures():
                line = answer.readline()
            if not line.endswith(b"\n"):
                raise NearwatchError(0, "the stream was closed")
            if self._pulse.waited(time.monotonic() - asked_at):
                yield HeldUp(self._pulse.progress)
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
