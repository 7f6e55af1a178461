"""A watch's request, in pieces if it is too long for a proxy."""

import math
import time
from collections.abc import Callable
from http.client import HTTPResponse

from ._errors import NearwatchError
from ._gateways import Gateway, Patience
from ._guard import random_name
from ._json import parse

# Under the 1 MiB that nginx lets through.
_PIECE_BYTES = 1_000_000

# A gateway takes no more. Such a body has too many ids, and is sent whole to hear that.
_MOST_PIECES = 8

# Enough for the widest watch and a dozen gateways.
_MOST_SENT = 50

# How long after a piece was last taken 429s are passed over.
_BUSY_SECONDS = 5

# A piece then takes the two minutes that a gateway allows a request.
_LEAST_BYTES_A_SECOND = 8000

Send = Callable[[str, bytes, float], HTTPResponse]
"""Takes more of a query, a body, and how long to wait."""


class Upload:
    """A balancer may send each piece to another gateway, so it goes on with what the one that is furthest along lacks.

    If a piece goes round to one gateway twice with no gain, the one that was ahead may be gone, and this one takes its
    place. A slow uplink cannot be told from a silent gateway, so a request may take twice as long as the slowest one
    lately, as far as its size can explain that.
    """

    def __init__(self, answer_seconds: float) -> None:
        self._answer_seconds = answer_seconds
        self._body = b""
        self._name = ""
        self._slowest = 0.0

    def send(self, gateway: Gateway, body: bytes, send: Send) -> HTTPResponse:
        """Gives the last answer, which is the stream or a refusal."""
        took = [0.0]

        def timed(query: str, piece: bytes) -> HTTPResponse:
            most = self._answer_seconds + len(piece) / _LEAST_BYTES_A_SECOND
            asked_at = time.monotonic()
            try:
                return send(query, piece, min(max(self._answer_seconds, 2 * self._slowest), most))
            finally:
                took.append(time.monotonic() - asked_at)
                self._slowest = max(self._slowest, took[-1])

        answer = self._send_all(gateway, body, timed)
        self._slowest = max(took)
        return answer

    def _send_all(self, gateway: Gateway, body: bytes, send: Callable[[str, bytes], HTTPResponse]) -> HTTPResponse:
        count = math.ceil(len(body) / _PIECE_BYTES)
        if count == 1 or count > _MOST_PIECES:
            return send("", body)
        # The same body keeps its name, so that the gateways' pieces of it still count.
        if body != self._body:
            self._body, self._name = body, random_name()
        fewest = list(range(count))
        busy = Patience(_BUSY_SECONDS)
        heard_since_gain: set[str] = set()
        for _ in range(_MOST_SENT):
            piece = fewest[0]
            answer = send(
                f"&upload={self._name}&piece={piece}&pieces={count}",
                body[piece * _PIECE_BYTES : (piece + 1) * _PIECE_BYTES],
            )
            if answer.status == 200:
                return answer
            try:
                said = parse(gateway.body_of(answer))
            except NearwatchError as failure:
                # A busy gateway's refusal of one piece ends no try, since the next may reach the one that has some.
                if failure.status != 429 or "Nearwatch-Whole" in answer.headers or len(fewest) == count:
                    raise
                busy.wait_out(failure)
                continue
            busy = Patience(_BUSY_SECONDS)
            match said:
                case {"lacks": [int(first), *_] as lacks} if first < count:
                    if len(lacks) < len(fewest) or said.get("gateway") in heard_since_gain:
                        fewest = list(lacks)
                        heard_since_gain.clear()
                    elif "gateway" in said:
                        heard_since_gain.add(said["gateway"])
                case _:
                    raise NearwatchError(502, "the answer to a piece of the watch was incomplete")
        raise NearwatchError(0, "no gateway has got all pieces of the watch")
