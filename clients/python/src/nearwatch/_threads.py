"""Keeps the client's state sound through the program's forks and signals."""

import _thread
import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class PerProcess(Generic[T]):
    """A value of which each process makes its own. It goes by the process id, since uWSGI forks without Python's hooks.

    A child keeps its parent's value, unused: to drop a socket would close a descriptor that the child may have reused.
    """

    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        self._values: dict[int, T] = {}

    def get(self) -> T:
        pid = os.getpid()
        return self._values[pid] if pid in self._values else self._values.setdefault(pid, self._make())


def apart(work: Callable[[], T]) -> T:
    """Does the work on a thread of its own, and waits for it.

    A signal's handler can raise between any two steps of the caller. Here that ends only the wait. It cannot leave the
    work half done or a lock held, nor be taken for an error of the work's, such as a socket's timeout. `threading` is
    written in Python, and so has such steps itself.
    """
    values: list[T] = []
    failures: list[BaseException] = []
    running = _thread.allocate_lock()

    def run() -> None:
        try:
            values.append(work())
        except BaseException as failure:
            failures.append(failure)
        running.release()

    running.acquire()
    _thread.start_new_thread(run, ())
    running.acquire()
    if failures:
        raise failures.pop()
    return values[0]
