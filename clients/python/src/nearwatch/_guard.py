"""Keeps a try from being stored twice, or after a later write."""

import copy
import math
import re
import secrets
import time
from collections.abc import Sequence
from dataclasses import dataclass, field

from ._errors import NearwatchError, adding, after_doubt, foreign_answer, is_late, unsent
from ._gateways import Gateway
from ._json import parse
from ._outcome import Outcome

SOURCE = re.compile("[A-Za-z0-9][A-Za-z0-9_.:-]{0,127}")

# A gateway refuses a line with any other.
_FENCE = re.compile(SOURCE.pattern + "@(0|[1-9][0-9]{0,15})")

# A quarter of the time for which a date is good at 65,000 writes a second.
_FRESH_SECONDS = 30


def random_name() -> str:
    return secrets.token_urlsafe(16)


@dataclass(eq=False)
class Line:
    """A write, from the call to its outcome."""

    json: bytes
    target: str | None
    """The id of a post, or of a subscription that it changes. The writes to one id never change places."""
    frees_room: bool
    """An unsubscribe or a withdrawal, which a full cluster still takes."""
    fence: str | None
    """Its own source and epoch, in place of the client's."""
    since: float = field(default_factory=time.monotonic)
    """When its patience began."""
    in_doubt: bool = False
    """Some try may have stored it, or may yet."""
    latest_date: float = math.inf
    """The latest position by which a try may be dated."""
    outcome: Outcome = field(default_factory=Outcome)


class WriteGuard:
    """Sends one queue's batches, on that queue's thread.

    Each try is dated by a position that the feed had reached before any try could have stored one of its writes. So
    it gets 412 long before the log forgets that write's key.

    Each try also names a source that is the client's alone. After a write to a post is given up in doubt, its source
    is claimed before the next is sent, which fences the old tries.
    """

    def __init__(self) -> None:
        self._source = f"client:{random_name()}"
        self._epoch = 0
        # The fences under which writes were given up and may still be stored, oldest first.
        self._open: dict[str, None] = {}
        self._seen = 0
        # By the time of day, which also runs while a laptop sleeps.
        self._seen_at = -math.inf

    @property
    def _fence(self) -> str:
        return f"{self._source}@{self._epoch}"

    def send(self, gateway: Gateway, lines: Sequence[Line]) -> str:
        """One try, which gives the body of a 2xx answer."""
        try:
            if self._open and any(line.target is not None for line in lines):
                for fence in list(self._open):
                    self._close(gateway, fence)
            if abs(time.time() - self._seen_at) > _FRESH_SECONDS:
                self._refresh(gateway)
        except NearwatchError as failure:
            unsent(failure)
            raise
        try:
            return self._post(gateway, b"\n".join(line.json for line in lines), self._date_of(lines))
        except NearwatchError as failure:
            if failure.in_doubt:
                for line in lines:
                    self.doubt(line)
            raise

    def _close(self, gateway: Gateway, fence: str) -> None:
        """A source that others use too is claimed only if none of them has, so no successor loses it."""
        source, since = fence.split("@")
        is_own = source == self._source
        try:
            body = "{}" if is_own else f'{{"since":{since}}}'
            match parse(gateway.ask("POST", f"/v1/sources/{source}/claim", body.encode())):
                case {"epoch": int(epoch)}:
                    self._epoch = epoch if is_own else self._epoch
                case _:
                    raise foreign_answer()
        except NearwatchError as failure:
            # A token that may not post gets that answer for each post, and its other writes go on.
            if failure.status == 403 and failure.from_gateway:
                return
            if not failure.fenced:
                remark = "a write that was given up must first be fenced, by a call to /v1/sources/"
                raise adding(failure, remark) from None
        del self._open[fence]

    def _refresh(self, gateway: Gateway) -> None:
        """An old date would get 412, and if that answer were lost, the write could not be sent again."""
        try:
            self._post(gateway, b"", 0)
            self.saw(self._seen)
        except NearwatchError as failure:
            if is_late(failure):
                self.saw(failure.problem["position"])
            elif failure.passing:
                raise

    def _post(self, gateway: Gateway, body: bytes, date: int) -> str:
        return gateway.ask("POST", "/v1/batch", body, {"Nearwatch-Seen": str(date), "Nearwatch-Fence": self._fence})

    def _date_of(self, lines: Sequence[Line]) -> int:
        return int(min(self._seen, *(line.latest_date for line in lines)))

    def saw(self, position: int) -> None:
        self._seen = position
        self._seen_at = time.time()

    def doubt(self, line: Line) -> None:
        """Notes a try of unknown outcome."""
        line.in_doubt = True
        is_harmless_twice = line.frees_room and line.target is None
        if not is_harmless_twice:
            line.latest_date = min(line.latest_date, self._seen)

    def was_late(self, lines: Sequence[Line], refused: NearwatchError) -> list[Line]:
        """Takes a batch's 412, gives up the writes that could have no later date, and returns the others."""
        date = self._date_of(lines)
        for line in lines:
            if line.latest_date == date:
                self.give_up(line, NearwatchError(412, "the feed has moved on too far for a retry to be safe"))
        self.saw(refused.problem["position"])
        return [line for line in lines if line.latest_date != date]

    def was_fenced(self, refused: NearwatchError) -> None:
        """A restore, a forgotten claim or a late one has fenced the source, which nobody else uses."""
        self._epoch = refused.problem.get("position", 0)

    def give_up(self, line: Line, cause: NearwatchError) -> None:
        """Fails a write, for a cause that says nothing of its earlier tries."""
        fence = str(line.fence or self._fence)
        if line.in_doubt and line.target is not None and _FENCE.fullmatch(fence):
            self._open[fence] = None
        # Each gets its own, since raising one adds to its traceback.
        line.outcome.set_exception(copy.copy(after_doubt(cause) if line.in_doubt else cause))
