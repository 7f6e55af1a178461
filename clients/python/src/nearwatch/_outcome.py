"""The future of a write, through which the program cannot stop the thread that sends."""

import logging
import threading
from collections.abc import Callable
from concurrent.futures import Future
from operator import attrgetter
from typing import Any

from ._types import Receipt


class Sender(threading.Thread):
    pass


def is_sender_thread() -> bool:
    """A future's callbacks run there, and so must not wait for another write."""
    return isinstance(threading.current_thread(), Sender)


class _Condition(threading.Condition):
    """`with` goes straight to the lock. A signal's handler that raised in the methods between would leave it held."""

    __enter__: Any = property(attrgetter("_lock.__enter__"))
    __exit__: Any = property(attrgetter("_lock.__exit__"))


class Outcome(Future[Receipt]):
    def __init__(self) -> None:
        super().__init__()
        self._condition = _Condition()
        # From now on it cannot be cancelled.
        self.set_running_or_notify_cancel()

    def add_done_callback(self, fn: Callable[[Future[Receipt]], object]) -> None:
        def contained(future: Future[Receipt]) -> None:
            try:
                fn(future)
            except BaseException:
                if not is_sender_thread():
                    raise
                # A plain future lets `SystemExit` and the like through.
                logging.getLogger("nearwatch").exception("a future's callback has raised; the writes go on")

        super().add_done_callback(contained)
