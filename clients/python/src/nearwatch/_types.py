"""The API's documents, which are dicts under its names, and the events of streams."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from typing import Any, Literal, NotRequired, Required, TypedDict

from ._errors import NearwatchError

Number = float | Decimal
Value = Number | bool | str

Condition = Value | Sequence[Value] | Mapping[str, Number | Sequence[Value] | None]
"""A value, a list of values, or a dict with `min` and `max`, with `all`, or with `not`."""


class Post(TypedDict, total=False):
    """It needs text, keywords or attributes. None means absent, except as `data`."""

    lat: Required[Number]
    lon: Required[Number]
    text: str | None
    keywords: Sequence[str] | None
    attributes: Mapping[str, Value | Sequence[Number | str] | None] | None
    expires_at: datetime | str | None
    data: Any
    data_json: str
    """JSON text that is sent as it stands. Any `data` beside it must be the same, unless the text is from a read."""


class Subscription(TypedDict, total=False):
    lat: Required[Number]
    lon: Required[Number]
    keywords: Sequence[str] | None
    k: int | None
    within_m: Number | None
    area: Mapping[str, Any] | None
    where: Mapping[str, Condition | None] | None
    all: Sequence[str | Sequence[str]] | None
    none: Sequence[str] | None
    existing: bool | None
    language: str | None
    owner: str | None
    alert: Mapping[str, str] | None
    paused: bool | None
    expires_at: datetime | str | None
    data: Any
    data_json: str


class _WithData(TypedDict, total=False):
    data: Any
    data_json: str
    """The same as text, which keeps numbers as they were spelled, and keys that repeat."""


class LivePost(_WithData):
    id: str
    position: int
    lat: float
    lon: float
    text: str
    keywords: list[str]
    attributes: NotRequired[dict[str, Any]]
    expires_at: NotRequired[str]
    lifetime_expires_at: NotRequired[str]
    renewed_position: NotRequired[int]


class Match(LivePost):
    distance_m: float
    cause: NotRequired[Literal["new", "edited", "moved_up"]]
    """Only in a `Change`."""


class Subscribed(Subscription):
    id: str
    since: int


class Reading(Subscribed):
    """A subscription with its exact result as of `position`, nearest first."""

    position: int
    matches: list[Match]


class Explanation(TypedDict):
    position: int
    matches: bool
    failed: list[str]
    distance_m: float
    rank: NotRequired[int | None]


class Alert(_WithData):
    """It is known by its search's `id` and its post's position, and may come again after an interruption."""

    id: str
    cause: Literal["new", "entered", "drop", "unknown"]
    distance_m: float
    owner: NotRequired[str]


@dataclass(frozen=True)
class Receipt:
    """A write is on disk at this position."""

    id: str
    position: int
    duplicate: bool = False
    """An earlier try had stored it, or it is a put that equals the live post."""
    replaced: int | None = None
    """The position of the post that a put replaced."""
    removed: bool | None = None
    """Whether a withdrawal found a live post."""
    lifetime_expires_at: str | None = None


@dataclass(frozen=True)
class Result:
    """A subscription's exact result as of a position, nearest first."""

    id: str
    position: int
    matches: Sequence[Match]


@dataclass(frozen=True)
class Ended:
    """A watched subscription's last event."""

    id: str
    reason: Literal["unsubscribed", "expired", "lost", "unknown"]


@dataclass(frozen=True)
class Progress:
    """All that a stream owes through this position has come. A watch's latest results are exact as of it."""

    position: int
    run: str | None = None


@dataclass(frozen=True)
class Resumable:
    """Store this once the earlier events are handled, and begin from it after a restart."""

    after: int
    run: str | None


@dataclass(frozen=True)
class PostAlerts:
    """Some of one post's alerts. `previous` has the position and attributes of the post that it replaced."""

    post: LivePost
    alerts: Sequence[Alert]
    previous: Mapping[str, Any] | None


@dataclass(frozen=True)
class Change:
    """A subscription's result has changed. `order` has its posts' positions. Never resume from `position`."""

    id: str
    position: int
    order: Sequence[int]
    added: Sequence[Match]
    owner: str | None


@dataclass(frozen=True)
class HeldUp:
    """There has been no progress for too long, so something may be missing after here. The next progress ends it."""

    position: int


@dataclass(frozen=True)
class Interrupted:
    """The stream is being opened again."""

    cause: NearwatchError
