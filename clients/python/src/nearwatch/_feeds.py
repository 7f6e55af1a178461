"""The streams of all alerts and of all changes."""

from collections.abc import Iterator
from http.client import HTTPMessage, HTTPResponse
from typing import TypeVar
from urllib.parse import urlencode

from ._gateways import Gateway, Gateways
from ._streams import Event, Stream
from ._types import Change, PostAlerts, Progress, Resumable

E = TypeVar("E")


class _Feed(Stream[E | Progress | Resumable]):
    """It keeps nothing but the place to resume from."""

    def __init__(
        self, gateways: Gateways, silence: float, pace: float, path: str, after: int | None, run: str | None
    ) -> None:
        super().__init__(gateways, silence, pace)
        self._path = path
        self._after = after
        self._run = run

    def _open(self, gateway: Gateway) -> HTTPResponse:
        place = {name: value for name, value in [("after", self._after), ("run", self._run)] if value is not None}
        return self._request(
            gateway, "GET", "&".join(filter(None, [self._path, urlencode(place)])), None, self._silence
        )

    def _begin(self, headers: HTTPMessage) -> Iterator[Resumable]:
        after = headers.get("Nearwatch-After", "")
        if self._after is None and after.isdecimal():
            yield from self._resume_from(int(after), headers.get("Nearwatch-Run"))

    def _take(self, event: Event) -> Iterator[E | Progress | Resumable]:
        if event.name == "progress":
            data = event.data()
            yield from self._resume_from(data["position"], data.get("run"))
            if self._progressed(data["position"]):
                yield Progress(data["position"], self._run)

    def _resume_from(self, after: int, run: str | None) -> Iterator[Resumable]:
        """The last run holds until another comes."""
        place = after, run or self._run
        if place != (self._after, self._run):
            self._after, self._run = place
            self._pulse.made_headway()
            yield Resumable(*place)


class AlertFeed(_Feed[PostAlerts]):
    def _take(self, event: Event) -> Iterator[PostAlerts | Progress | Resumable]:
        if event.name == "alerts":
            data = event.data()
            yield PostAlerts(data["post"], data["alerts"], data.get("previous"))
        else:
            yield from super()._take(event)


class ChangeFeed(_Feed[Change]):
    def _take(self, event: Event) -> Iterator[Change | Progress | Resumable]:
        if event.name == "change":
            data = event.data()
            yield Change(data["id"], data["position"], data["order"], data["added"], data.get("owner"))
            # Never from the change's own position, which other changes may share.
            if event.id:
                yield from self._resume_from(int(event.id), data.get("run"))
        else:
            yield from super()._take(event)
