import copy
import re
from collections.abc import Mapping
from typing import Any

_UNKNOWN_ID = re.compile("no post with id .* is live|id .* was never issued to a subscription", re.DOTALL)


class NearwatchError(Exception):
    """A call failed for good, or for longer than the client's patience."""

    def __init__(self, status: int, message: str, problem: Mapping[str, Any] | None = None) -> None:
        super().__init__(status, message)
        self.status = status
        """The HTTP status, or 0 if no gateway answered."""
        self.message = message
        self.problem = problem or {}
        """The gateway's problem document. It is empty if the status was a proxy's, or the client's own."""
        self.passing = status in (0, 408, 412, 429) or status >= 500
        """Whether a later try may succeed. The outcome of such a write is unknown."""
        self.in_doubt = self.passing and status not in (412, 429)
        """Whether the request may have taken effect."""
        self.invalid = False
        """Whether this one write breaks a rule. Otherwise a 400 or 413 may be of its whole batch, or a proxy's."""

    def __str__(self) -> str:
        return self.message

    @property
    def from_gateway(self) -> bool:
        return bool(self.problem)

    @property
    def unknown_id(self) -> bool:
        """Whether the cluster says that it has nothing under the id. A 404 alone may be of the path."""
        return self.status == 404 and _UNKNOWN_ID.fullmatch(self.problem.get("detail", "")) is not None

    @property
    def fenced(self) -> bool:
        """Whether the write's source has been claimed again."""
        return self.problem.get("fenced") is True

    @property
    def oldest(self) -> int | None:
        """If alerts can no longer be read from where they were asked for, the position after which they can be."""
        return self.problem.get("oldest") if self.status == 410 else None


def refusal(status: int, body: Any) -> NearwatchError:
    """The error for an answer that is no success."""
    if isinstance(body, dict) and body.get("status") == status and isinstance(body.get("detail"), str):
        return NearwatchError(status, body["detail"], body)
    hint = ""
    if status in (404, 410):
        hint = ", which is not a gateway's answer"
    elif status == 413:
        hint = ": too long for a proxy; in nginx, raise client_max_body_size"
    elif status < 400:
        hint = ": a redirect, which no gateway sends; give the client the gateway's own URL"
    foreign = NearwatchError(status, f"HTTP status {status}{hint}")
    # A proxy may refuse after it has passed a call on, unless it wants a login or a shorter body.
    foreign.in_doubt = status not in (401, 413)
    return foreign


def foreign_answer() -> NearwatchError:
    return NearwatchError(502, "the answer was not a gateway's; check the URL and proxies")


def is_late(failure: NearwatchError) -> bool:
    """Whether a gateway has refused a request for its old date."""
    return failure.status == 412 and "position" in failure.problem


def unsent(failure: NearwatchError) -> NearwatchError:
    failure.in_doubt = False
    return failure


def adding(failure: NearwatchError, remark: str) -> NearwatchError:
    longer = copy.copy(failure)
    longer.message += f"; {remark}"
    return longer


def after_doubt(failure: NearwatchError) -> NearwatchError:
    """A failure, as the outcome of a write of which some try may have taken effect."""
    if failure.passing and failure.in_doubt:
        return failure
    outcome = adding(failure, "an earlier try may have stored the write")
    outcome.passing = outcome.in_doubt = True
    return outcome
