"""Gathers writes into batches, and retries them in their order."""

import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

from ._errors import NearwatchError, is_late, refusal
from ._gateways import ANSWER_SECONDS, Gateway, Gateways, Patience
from ._guard import Line, WriteGuard
from ._json import parse
from ._outcome import Sender
from ._threads import apart
from ._types import Receipt

QUEUED_WRITES = 20_000

# Half of what a gateway takes in one batch.
_BATCH_LINES = 5000

# With one more line of the greatest length, a batch is still under the 1 MiB that nginx lets through.
_BATCH_BYTES = 768 << 10

# A link of 4 KB a second carries this in time.
_LEAST_BATCH_BYTES = 32 << 10

# One 429 may be one busy gateway's, which is no reason to give up the order.
_REFUSALS_TO_OVERTAKE = 2

_Try = tuple[list[Line], NearwatchError | None]
"""The writes that must be sent again, and why."""


class WriteQueue:
    """Sends whatever has gathered as one batch, one batch at a time, on a thread that runs while there is any.

    Only unsubscribes and withdrawals go ahead of writes that keep being refused for want of room, since they make the
    room for those. `refused` takes the subscribes that were refused singly, unless this is that queue.

    A caller takes no lock, and hands its write over in one step. So a signal's handler may raise or write at any point.
    """

    def __init__(self, gateways: Gateways, refused: "WriteQueue | None" = None) -> None:
        self._gateways = gateways
        self._refused = refused
        self._guard = WriteGuard()

        self._offered: deque[Line] = deque()
        # Those of the waiting writes that free room. They have places that refused posts cannot fill.
        self._removals: set[Line] = set()
        self._changed = threading.Condition()
        self._sending = False

        # The rest belongs to the sending thread.
        self._queue: deque[Line] = deque()
        self._waits = Patience()
        self._batch_bytes = _BATCH_BYTES
        # How many tries in a row have got 429, or met a full log.
        self._refusals = 0
        self._met_full_log = False
        # How many removals have been moved to the head, and are still to be sent by themselves.
        self._ahead = 0
        self._is_overtaking = False
        # The last try was followed by another at once, with a new date or epoch.
        self._was_late = False
        self._was_fenced = False

    def offer(self, line: Line, *, wait: bool) -> bool:
        """Says whether there was room."""
        while not self._has_room_for(line):
            if not wait:
                return False
            apart(lambda: self._await(lambda: self._has_room_for(line)))
            line.since = time.monotonic()
        try:
            if line.frees_room:
                self._removals.add(line)
            self._offered.append(line)
            self._rouse()
        except BaseException:
            # Or else the write would wait for the next one, which may come much later.
            self._rouse()
            raise
        return True

    def flush(self) -> None:
        apart(lambda: self._await(lambda: not self._sending))
        if self._refused:
            self._refused.flush()

    def _has_room_for(self, line: Line) -> bool:
        return (len(self._removals) if line.frees_room else len(self._offered) + len(self._queue)) < QUEUED_WRITES

    def _await(self, condition: Callable[[], bool]) -> None:
        self._start_sender()
        with self._changed:
            self._changed.wait_for(condition)

    def _rouse(self) -> None:
        if not self._sending:
            apart(self._start_sender)

    def _start_sender(self) -> None:
        with self._changed:
            if self._offered and not self._sending:
                Sender(target=self._drain, name="nearwatch-writes", daemon=False).start()
                self._sending = True

    def _gather(self) -> None:
        while self._offered:
            self._queue.append(self._offered.popleft())

    def _drain(self) -> None:
        self._waits = Patience()
        self._refusals = 0
        while lines := self._take():
            try:
                self._send(lines)
            except Exception as surprise:
                # No caller may be left waiting.
                failure = NearwatchError(0, f"the client failed: {surprise!r}")
                for line in lines:
                    if not line.outcome.done():
                        self._guard.doubt(line)
                        self._guard.give_up(line, failure)

    def _take(self) -> list[Line]:
        with self._changed:
            # First, so that a caller whose write is not gathered here sees to a sender.
            self._sending = False
            self._gather()
            if self._refusals >= _REFUSALS_TO_OVERTAKE and not self._is_overtaking:
                self._move_removals_ahead()
            self._is_overtaking = self._ahead > 0
            most = min(self._ahead or _BATCH_LINES, _BATCH_LINES)
            lines: list[Line] = []
            size = 0
            while self._queue and len(lines) < most and size < self._batch_bytes:
                lines.append(self._queue.popleft())
                size += len(lines[-1].json) + 1
            self._removals.difference_update(lines)
            self._ahead = max(0, self._ahead - len(lines))
            self._sending = bool(lines)
            self._changed.notify_all()
            return lines

    def _move_removals_ahead(self) -> None:
        """A withdrawal stays behind an earlier write to its post."""
        ahead: list[Line] = []
        others: list[Line] = []
        waiting_ids: set[str] = set()
        for line in self._queue:
            if line.frees_room and line.target not in waiting_ids:
                ahead.append(line)
            else:
                others.append(line)
                if line.target is not None:
                    waiting_ids.add(line.target)
        self._queue = deque(ahead + others)
        self._ahead = len(ahead) if others else 0

    def _send(self, lines: list[Line]) -> None:
        gateway = self._gateways.current
        again, failure = self._try_at(gateway, lines)
        late = failure is not None and is_late(failure)
        fenced = failure is not None and failure.fenced
        if (late and not self._was_late) or (fenced and not self._was_fenced):
            self._was_late |= late
            self._was_fenced |= fenced
            self._queue.extendleft(reversed(again))
            self._removals.update(line for line in again if line.frees_room)
            if self._is_overtaking:
                self._ahead += len(again)
            return
        self._was_late = self._was_fenced = False
        if failure is None:
            return
        if failure.status == 408 or late or (failure.status == 0 and failure.in_doubt):
            self._batch_bytes = _LEAST_BATCH_BYTES
        self._gateways.blame(gateway, failure)
        if self._requeue(again, failure):
            time.sleep(self._waits.next_pause())

    def _try_at(self, gateway: Gateway, lines: list[Line]) -> _Try:
        self._met_full_log = False
        asked_at = time.monotonic()
        try:
            answers = self._ask(gateway, lines)
        except NearwatchError as failure:
            if is_late(failure):
                return self._guard.was_late(lines, failure), failure
            if failure.passing:
                return lines, failure
            self._gateways.blame(gateway, failure)
            for line in lines:
                self._guard.give_up(line, failure)
            return [], None
        was_long = sum(len(line.json) for line in lines) >= self._batch_bytes / 2
        if was_long and time.monotonic() - asked_at < ANSWER_SECONDS / 4:
            self._batch_bytes = min(2 * self._batch_bytes, _BATCH_BYTES)
        return self._settle(lines, answers)

    def _ask(self, gateway: Gateway, lines: list[Line]) -> list[Any]:
        answers = [parse(text) for text in self._guard.send(gateway, lines).rstrip().split("\n")]
        if len(answers) != len(lines) or not all(_is_stored(each) or _is_refusal(each) for each in answers):
            for line in lines:
                self._guard.doubt(line)
            raise NearwatchError(502, "the answer to a batch was incomplete")
        return answers

    def _settle(self, lines: Sequence[Line], answers: Sequence[Any]) -> _Try:
        """A write to a post keeps its place. Another loses it if it was refused singly, or a later one is stored."""
        stored = [i for i, answer in enumerate(answers) if _is_stored(answer)]
        last_stored = stored[-1] if stored else -1
        last_stored_of = {lines[i].target: i for i in stored if lines[i].target is not None}
        again: list[Line] = []
        failure = None
        newest = None
        for i, (line, answer) in enumerate(zip(lines, answers, strict=True)):
            if _is_stored(answer):
                receipt = _receipt(answer)
                # A duplicate's position can be of any age.
                newest = newest if receipt.duplicate else receipt.position
                line.outcome.set_result(receipt)
                continue
            refused = refusal(answer["error"]["status"], answer["error"])
            if refused.in_doubt:
                self._guard.doubt(line)
            self._met_full_log |= bool(refused.problem.get("full"))
            is_own_fence = refused.fenced and line.fence is None
            if is_own_fence:
                self._guard.was_fenced(refused)
            is_final = not refused.passing and not is_own_fence
            is_in_turn = i > last_stored and not refused.problem.get("singly")
            if is_final and refused.status != 403:
                # The fault is in the write itself, so no earlier try stored it either.
                refused.invalid = refused.status in (400, 413)
                line.outcome.set_exception(refused)
            elif is_final or last_stored_of.get(line.target, -1) > i:
                # Sent again, it would undo the later write to its post.
                self._guard.give_up(line, refused)
            elif self._refused is None or line.target is not None or is_own_fence or is_in_turn:
                again.append(line)
                failure = refused
            elif self._is_out_of_patience(line) or not self._refused.offer(line, wait=False):
                self._guard.give_up(line, refused)
        if newest is not None:
            self._guard.saw(newest)
        if stored:
            self._moved()
        return again, failure

    def _moved(self) -> None:
        """Waiting behind writes that are being stored takes no patience, but being overtaken does."""
        if self._is_overtaking:
            return
        self._refusals = 0
        self._waits = Patience()
        if self._refused:
            now = time.monotonic()
            self._gather()
            for line in self._queue:
                line.since = now

    def _requeue(self, again: list[Line], failure: NearwatchError) -> bool:
        """Fails all that are out of patience, sent or not, and says whether any are left."""
        kept: list[Line] = []
        spent: list[Line] = []
        with self._changed:
            self._gather()
            # Refused writes have lost their order already, and take turns.
            for line in [*again, *self._queue] if self._refused else [*self._queue, *again]:
                (spent if self._is_out_of_patience(line) else kept).append(line)
            self._queue = deque(kept)
            self._removals.update(line for line in again if line.frees_room)
            self._removals.difference_update(spent)
            self._changed.notify_all()
        for line in spent:
            self._guard.give_up(line, failure)
        self._refusals = self._refusals + 1 if failure.status == 429 or self._met_full_log else 0
        self._ahead = 0
        return bool(kept)

    def _is_out_of_patience(self, line: Line) -> bool:
        return time.monotonic() - line.since >= self._gateways.patience


def _is_stored(answer: Any) -> bool:
    return isinstance(answer, dict) and isinstance(answer.get("position"), int)


def _is_refusal(answer: Any) -> bool:
    match answer:
        case {"error": {"status": int(), "detail": str()}}:
            return True
    return False


def _receipt(answer: dict[str, Any]) -> Receipt:
    return Receipt(
        answer.get("id", ""),
        answer["position"],
        answer.get("duplicate", False),
        answer.get("replaced"),
        answer.get("removed"),
        answer.get("lifetime_expires_at"),
    )
