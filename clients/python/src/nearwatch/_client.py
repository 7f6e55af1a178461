import functools
import json
import os
import random
import re
import ssl
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from typing import Any, Generic, Self, TypeVar, Unpack, cast
from urllib.parse import quote, urlencode

from . import _json
from ._errors import NearwatchError
from ._feeds import AlertFeed, ChangeFeed
from ._gateways import Gateway, Gateways
from ._guard import SOURCE, Line, random_name
from ._outcome import is_sender_thread
from ._queue import QUEUED_WRITES, WriteQueue
from ._streams import Stream
from ._threads import PerProcess, apart
from ._types import (
    Change,
    Ended,
    Explanation,
    LivePost,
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
from ._watch import Watch

T = TypeVar("T")

# Over the 64 KiB that a gateway takes. It only keeps one line from sinking its batch.
_LINE_BYTES = 66 << 10

# An id as far as the first part that a proxy drops if it decodes and tidies paths.
_UNTIDY_PATH = re.compile(r".*?((^|/)\.{0,2}/|(^|/)\.{1,2}\Z)", re.DOTALL)

_Submit = Callable[[dict[str, Any]], Future[Receipt]]


class PostWrites(Generic[T]):
    """A `key`, or the `id` of a `post`, makes a repeat of the call harmless. It is random if left out."""

    def __init__(self, write: Callable[[dict[str, Any]], T]) -> None:
        self._write = write

    def post(self, id: str | None = None, **post: Unpack[Post]) -> T:
        """Adds a post, in the cheapest way."""
        return self._write({**post, "op": "post", "id": random_name() if id is None else id})

    def put(self, id: str, *, key: str | None = None, **post: Unpack[Post]) -> T:
        """Makes this the live post with its id, unless an equal one is."""
        return self._write({**post, "op": "put", "id": id, "key": _or_random(key)})

    def withdraw(self, id: str, *, key: str | None = None) -> T:
        return self._write({"op": "withdraw", "id": id, "key": _or_random(key)})


class Writes(PostWrites[T]):
    def subscribe(self, *, key: str | None = None, **subscription: Unpack[Subscription]) -> T:
        return self._write({**subscription, "op": "subscribe", "key": _or_random(key)})

    def resubscribe(self, id: str, subscription: Subscription, *, key: str | None = None) -> T:
        """Puts another search in a subscription's place. Its id, read tokens and watches go on.

        A field that is left out is gone, except for `owner`. So change what `read` or `subscriptions` gave.
        """
        return self._write({**_json.sent_back(subscription, id), "op": "resubscribe", "key": _or_random(key)})

    def unsubscribe(self, id: str) -> T:
        return self._write({"op": "unsubscribe", "id": id})


def _or_random(key: str | None) -> str:
    return random_name() if key is None else key


def _awaited(submit: _Submit, write: dict[str, Any]) -> Receipt:
    if is_sender_thread():
        raise RuntimeError("a future's callback cannot wait for a write; use `later`")
    return submit(write).result()


class Claim(PostWrites[Receipt]):
    """The right to write for a source, until anybody claims it again. Its writes then fail as `fenced`.

    They also do once one has failed that may yet be stored, since it could undo them. Claim again to go on.
    """

    def __init__(self, submit: _Submit, source: str, epoch: int) -> None:
        def under_fence(write: dict[str, Any]) -> Future[Receipt]:
            return submit({**write, "fence": f"{source}@{epoch}"})

        super().__init__(functools.partial(_awaited, under_fence))
        self.epoch = epoch
        self.later = PostWrites(under_fence)
        """The same writes, which return a future at once."""


class Nearwatch(Writes[Receipt]):
    """A connection to a cluster or a single server. It serves any number of threads, and survives a fork.

    Args:
        urls: The gateways. It stays with one until that one fails.
        token: A bearer token.
        ca: A PEM file such as the cluster's `ca.crt`, or a whole context, in place of the system's authorities.
        patience: For how many seconds a write or a read is retried.
        silence: For how many seconds a stream may be silent, or without progress.
    """

    def __init__(
        self,
        urls: str | Sequence[str] = "http://127.0.0.1:7700",
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | ssl.SSLContext | None = None,
        patience: float = 60,
        silence: float = 8,
    ) -> None:
        super().__init__(functools.partial(_awaited, self._submit))
        self.later = Writes(self._submit)
        """The same writes, which return a future at once. Those that gather meanwhile go as one batch, in order."""
        tls = functools.cache(lambda: ca if isinstance(ca, ssl.SSLContext) else ssl.create_default_context(cafile=ca))
        listed = urls.split(",") if isinstance(urls, str) else urls
        members = [Gateway(url.strip(), token and token.strip(), tls) for url in listed]
        if not members:
            raise ValueError("give the URL of at least one gateway")
        self._gateways = gateways = Gateways(members, patience, random.randrange(len(members)))
        self._silence = silence
        # Refused writes have their own queue and choice of gateway, so that their tries hold up no other write.
        self._queue = PerProcess(lambda: WriteQueue(gateways, WriteQueue(gateways.from_next())))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Waits until every write has its outcome, and closes the idle connections. Streams are closed singly."""
        if is_sender_thread():
            raise RuntimeError("a future's callback cannot wait for the writes")
        self._queue.get().flush()
        for gateway in self._gateways.members:
            apart(gateway.close)

    def _submit(self, write: dict[str, Any]) -> Future[Receipt]:
        op = write["op"]
        line = Line(
            json=b"",
            target=None if op in ("subscribe", "unsubscribe") else str(write["id"]),
            frees_room=op in ("unsubscribe", "withdraw"),
            fence=write.get("fence"),
        )
        try:
            line.json = _json.line(write)
            if len(line.json) > _LINE_BYTES:
                message = f"a write is at most 16 KiB, or 64 KiB for a subscription, got {len(line.json)} bytes"
                raise NearwatchError(413, message)
            if not self._queue.get().offer(line, wait=not is_sender_thread()):
                raise NearwatchError(429, f"{QUEUED_WRITES} writes are waiting already")
        except NearwatchError as failure:
            failure.invalid = not failure.passing
            line.outcome.set_exception(failure)
        return line.outcome

    def claim(self, source: str) -> Claim:
        """Takes a job over. No write under an earlier claim of this source is stored from now on."""
        if not SOURCE.fullmatch(source):
            raise ValueError(f"a source is 1 to 128 of A-Z a-z 0-9 . _ : -, the first a letter or digit; got {source}")
        path = f"/v1/sources/{source}"
        # It names the claim that it replaces, so a try that a proxy holds cannot take the source from a later writer.
        since = self._gateways.call("GET", path, _has("position", int))["position"]
        body = json.dumps({"since": since, "key": random_name()}).encode()
        epoch = self._gateways.call("POST", f"{path}/claim", _has("epoch", int), body)["epoch"]
        return Claim(self._submit, source, epoch)

    def read(self, id: str) -> Reading:
        """The result as of a position at or past all that was acknowledged or shown before."""
        return cast(Reading, self._look_up("/v1/subscriptions/", id))

    def explain(self, id: str, post_id: str) -> Explanation:
        """Why a live post is or is not a match for a subscription."""
        return cast(Explanation, self._look_up("/v1/subscriptions/", id, f"/explain?post={quote(post_id, safe='')}"))

    def live_post(self, id: str) -> LivePost | None:
        # A proxy that tidies paths leaves a query alone.
        untidy = _UNTIDY_PATH.match(id)
        try:
            return cast(LivePost, self._look_up("/v1/posts/-?id=" if untidy else "/v1/posts/", id))
        except NearwatchError as failure:
            if not failure.unknown_id:
                raise
            if f'"{untidy[0] if untidy else ""}' not in failure.message:
                raise NearwatchError(502, "a proxy has changed the id; have it pass queries on as they are") from None
            return None

    def _look_up(self, folder: str, id: str, rest: str = "") -> Any:
        if not id:
            raise ValueError("an id cannot be empty")
        path = folder + quote(id, safe="") + rest
        return self._gateways.call("GET", path, lambda answer: answer.get("id") == id and "position" in answer)

    def subscriptions(self, owner: str) -> Iterator[Subscribed]:
        """An owner's, oldest first. One that exists throughout comes exactly once, so you may end them as they come."""
        if not isinstance(owner, str):
            raise TypeError(f"owner must be a string, got {owner!r}")
        return _Listing(self._gateways, {"owner": owner})

    def all_subscriptions(self) -> Iterator[Subscribed]:
        """The same for all owners, which needs the operator's token."""
        return _Listing(self._gateways, {})

    def read_token(self, ids: str | Sequence[str], ttl_s: int = 3600) -> str:
        """A token with which a browser may watch just this subscription, or up to 50 on one stream."""
        if isinstance(ids, str):
            path, body = f"/v1/subscriptions/{quote(ids, safe='')}/token?ttl_s={ttl_s:d}", None
        else:
            path, body = "/v1/tokens", json.dumps({"subscriptions": list(ids), "ttl_s": ttl_s}).encode()
        return cast(str, self._gateways.call("POST", path, _has("token", str), body)["token"])

    def call(self, method: str, path: str) -> dict[str, Any]:
        """Any other call that has no body and is safe to repeat, such as `GET /v1/cluster`."""
        return cast(dict[str, Any], self._gateways.call(method, path, lambda _: True))

    def watch(
        self,
        ids: str | Iterable[str],
        *,
        progress_every: float = 1,
        known: Progress | None = None,
        results: Iterable[Result] = (),
    ) -> Stream[Result | Progress | Ended]:
        """Follows up to 100,000 subscriptions until all have ended. Each gets a result at first, and on each change.

        Args:
            ids: The subscriptions.
            progress_every: The seconds between two `Progress`.
            known: The last one of an earlier watch of the same ids. A result that has not changed since is left out.
            results: The latest that it gave for each id. With all of them, changes take fewer bytes.
        """
        listed = [ids] if isinstance(ids, str) else ids
        return Watch(self._gateways, self._silence, listed, progress_every, known or Progress(0), results)

    def alerts(
        self, after: int | None = None, run: str | None = None, *, part: int = 0, parts: int = 1
    ) -> Stream[PostAlerts | Progress | Resumable]:
        """Follows the alerts of all searches, or of one of so many parts, counted from 0.

        `after` and `run` are from a `Resumable`. Without them it begins at the present, and gives one first. If some
        alerts can no longer be read, it raises an error that has `oldest`.
        """
        return AlertFeed(self._gateways, self._silence, 0, f"/v1/alerts?part={part:d}/{parts:d}", after, run)

    def changes(
        self, after: int | None = None, run: str | None = None, *, part: int = 0, parts: int = 1, every: float = 1
    ) -> Stream[Change | Progress | Resumable]:
        """The same for the changes of all results. Those within `every` seconds may be merged."""
        path = f"/v1/changes?part={part:d}/{parts:d}&every_ms={round(1000 * every)}"
        return ChangeFeed(self._gateways, self._silence, every, path, after, run)


def _has(name: str, kind: type) -> Callable[[dict[str, Any]], bool]:
    return lambda answer: isinstance(answer.get(name), kind)


class _Listing(Iterator[Subscribed]):
    """No generator, since one that has raised would go on as if the list were at its end."""

    def __init__(self, gateways: Gateways, query: dict[str, str]) -> None:
        self._gateways = gateways
        self._query: dict[str, str] | None = query
        self._page: deque[Subscribed] = deque()

    def __next__(self) -> Subscribed:
        while not self._page:
            if self._query is None:
                raise StopIteration
            path = f"/v1/subscriptions?{urlencode({**self._query, 'limit': 1000}, quote_via=quote)}"
            page = self._gateways.call("GET", path, _has("subscriptions", list))
            following = {**self._query, "cursor": page["cursor"]} if "cursor" in page else None
            self._page, self._query = deque(page["subscriptions"]), following
        # As in a stream.
        listed = self._page[0]
        del self._page[0]
        return listed
