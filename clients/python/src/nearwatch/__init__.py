"""A client for Nearwatch, the server for live saved searches. Begin with `Nearwatch`."""

from ._client import Claim, Nearwatch
from ._errors import NearwatchError
from ._streams import Stream
from ._types import (
    Alert,
    Change,
    Condition,
    Ended,
    Explanation,
    HeldUp,
    Interrupted,
    LivePost,
    Match,
    Post,
    PostAlerts,
    Progress,
    Reading,
    Receipt,
    Result,
    Resumable,
    Subscribed,
    Subscription,
)

__all__ = [
    "Alert",
    "Change",
    "Claim",
    "Condition",
    "Ended",
    "Explanation",
    "HeldUp",
    "Interrupted",
    "LivePost",
    "Match",
    "Nearwatch",
    "NearwatchError",
    "Post",
    "PostAlerts",
    "Progress",
    "Reading",
    "Receipt",
    "Result",
    "Resumable",
    "Stream",
    "Subscribed",
    "Subscription",
]
