"""The stream of some subscriptions' results."""

import json
from collections.abc import Iterable, Iterator, Sequence
from http.client import HTTPMessage, HTTPResponse

from ._errors import NearwatchError
from ._gateways import Gateway, Gateways
from ._json import copied
from ._streams import Event, Stream
from ._types import Ended, Match, Progress, Result
from ._upload import Upload


class Watch(Stream[Result | Progress | Ended]):
    """It holds each latest result, so that it is sent only what changes."""

    def __init__(
        self,
        gateways: Gateways,
        silence: float,
        ids: Iterable[str],
        progress_every: float,
        known: Progress,
        results: Iterable[Result],
    ) -> None:
        super().__init__(gateways, silence, max(0, progress_every - 1))
        self._path = f"/v1/watch?progress_ms={round(1000 * progress_every)}"
        self._upload = Upload(silence)
        self._live = dict.fromkeys(ids)
        # The ids of the present connection, which its events name by their index.
        self._asked: list[str] = []
        kept = [result for result in results if result.id in self._live]
        self._latest = {result.id: tuple(map(copied, result.matches)) for result in kept}
        # As of here the reader has every result; 0 before the first progress.
        self._known_at = known.position
        self._run = known.run
        # With it, the gateway can tell that the results are sound though the log has a new leader.
        is_whole = self._run is not None and len(self._latest) == len(self._live)
        self._position = max([known.position, *(result.position for result in kept)]) if is_whole else 0

    def _is_wanted(self) -> bool:
        return bool(self._live) and super()._is_wanted()

    def _open(self, gateway: Gateway) -> HTTPResponse:
        self._asked = list(self._live)
        request = {
            "subscriptions": self._asked,
            # Changes can be asked for only if this holds the matches that the gateway will leave out.
            "compact": self._known_at == 0 or len(self._latest) == len(self._live),
            "min_position": self._position or None,
            "known_at": self._known_at or None,
            "run": self._run,
        }
        body = json.dumps({name: value for name, value in request.items() if value is not None}, separators=(",", ":"))
        return self._upload.send(
            gateway,
            body.encode(),
            lambda query, piece, timeout: self._request(gateway, "POST", self._path + query, piece, timeout),
        )

    def _begin(self, headers: HTTPMessage) -> Iterator[Result]:
        if "Nearwatch-Afresh" in headers:
            self._position = self._known_at = 0
            self._run = None
        self._run = self._run or headers.get("Nearwatch-Run")
        return iter(())

    def _take(self, event: Event) -> Iterator[Result | Progress | Ended]:
        if event.name not in ("result", "results", "progress", "end"):
            return
        data = event.data()
        if data["position"] < self._position:
            raise NearwatchError(0, f"the stream went back from {self._position} to {data['position']}")
        self._position = data["position"]
        if event.name == "progress":
            self._known_at, self._run = self._position, data.get("run")
            if self._progressed(self._position):
                yield Progress(self._position, self._run)
        elif event.name == "end":
            self._live.pop(data["id"], None)
            self._latest.pop(data["id"], None)
            yield Ended(data["id"], data["reason"])
        elif event.name == "result":
            yield from self._show(data["id"], data["matches"])
        else:
            for index, size, *insertions in data["changes"]:
                changed = self._asked[index]
                matches = _insert(self._latest.get(changed, ()), insertions, data["posts"])
                if len(matches) < size:
                    self._known_at = 0
                    raise NearwatchError(0, "a change did not fit the result that is held")
                yield from self._show(changed, matches[:size])

    def _show(self, subscription: str, matches: Sequence[Match]) -> Iterator[Result]:
        before = self._latest.get(subscription)
        if self._known_at == 0 and before is None:
            self._pulse.made_headway()
        self._latest[subscription] = tuple(matches)
        if self._latest[subscription] != before:
            # Copies, so that what a reader does with them cannot spoil a later result.
            yield Result(subscription, self._position, list(map(copied, matches)))


def _insert(before: Sequence[Match], insertions: Sequence[int], posts: Sequence[Match]) -> list[Match]:
    """Each insertion is a rank, an index into `posts` and a distance. A post that is held may come again."""
    added = {posts[index]["position"] for index in insertions[1::3]}
    matches = [match for match in before if match["position"] not in added]
    for at in range(0, len(insertions), 3):
        rank, index, distance = insertions[at : at + 3]
        matches.insert(rank, {**posts[index], "distance_m": distance})
    return matches
