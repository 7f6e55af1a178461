"""Plays the cases that the Java and JavaScript clients play too, and compares what happened with them."""

import json
import re
import unittest
from collections.abc import Callable
from concurrent.futures import Future
from urllib.parse import unquote

from scripted import PATIENCE, ROOT, Answer, Request, serve

from nearwatch import Claim, Nearwatch, NearwatchError, PostAlerts, Receipt, Resumable

CASES = ROOT / "clients/java/src/test/resources/both-clients.txt"


def put_under(client: Nearwatch, fence: str) -> Future[Receipt]:
    source, epoch = fence.split("@")
    return Claim(client._submit, source, int(epoch)).later.put("a", lat=1, lon=2)


WRITES: dict[str, Callable[[Nearwatch, str], Future[Receipt]]] = {
    "post": lambda client, id: client.later.post(id, lat=1, lon=2, text="bike"),
    "put": lambda client, id: client.later.put(id, lat=1, lon=2, text="bike"),
    "putUnder": put_under,
    "withdraw": lambda client, id: client.later.withdraw(id),
    "subscribe": lambda client, key: client.later.subscribe(key=key, lat=1, lon=2, keywords=["bike"], k=3),
    "resubscribe": lambda client, id: client.later.resubscribe(id, {"lat": 1, "lon": 2, "k": 3}),
    "unsubscribe": lambda client, id: client.later.unsubscribe(id),
    "price": lambda client, n: client.later.put("a", lat=1, lon=2, attributes={"price": float(n)}),
    "data": lambda client, n: client.later.post(lat=1, lon=2, text="bike", data=[float(n)]),
    "within": lambda client, n: client.later.subscribe(lat=1, lon=2, k=3, within_m=float(n)),
    "max": lambda client, n: client.later.subscribe(lat=1, lon=2, k=3, where={"price": {"max": float(n)}}),
}


def found(answer: object) -> str:
    return "none" if answer is None else "found"


def hear_alerts(client: Nearwatch, start: str) -> str:
    heard: list[list[object]] = []
    after, _, run = start.partition(".")
    try:
        for event in client.alerts(None if after == "now" else int(after), run or None, part=1, parts=4):
            match event:
                case PostAlerts(post, alerts, previous):
                    before = previous and json.dumps(previous["attributes"], separators=(",", ":"))
                    heard.append(["post", post["position"], post.get("data_json"), before])
                    heard += [
                        [a["id"], a["cause"], a["distance_m"], a.get("owner"), a.get("data_json")] for a in alerts
                    ]
                case Resumable():
                    heard.append(["at", event.after, event.run])
    except NearwatchError as failure:
        heard.append([describe(failure)])
    return "; ".join(" ".join(str(word) for word in words if word is not None) for words in heard)


READS: dict[str, Callable[[Nearwatch, str], str]] = {
    "livePost": lambda client, id: found(client.live_post(id)),
    "read": lambda client, id: found(client.read(id)),
    "list": lambda client, owner: found(list(client.subscriptions(owner))),
    "call": lambda client, path: found(client.call("GET", path)),
    "dataOf": lambda client, owner: next(client.subscriptions(owner))["data_json"],
    "alerts": hear_alerts,
}


def describe(failure: NearwatchError) -> str:
    marks = [
        f"failed {failure.status}",
        failure.passing and "passing",
        failure.unknown_id and "unknown id",
        failure.oldest is not None and f"oldest {failure.oldest}",
    ]
    return ", ".join(mark for mark in marks if mark)


def begin(client: Nearwatch, line: str) -> Callable[[], str]:
    """Makes a write at once, and gives what waits for the call's outcome."""
    call = line.split(" -> ")[0]
    name, argument = call.removeprefix("& ").split(" ")
    write = WRITES[name](client, argument) if name in WRITES else None

    def outcome() -> str:
        try:
            if write is None:
                return f"{call} -> {READS[name](client, argument)}"
            write.result(PATIENCE)
            return f"{call} -> stored"
        except NearwatchError as failure:
            return f"{call} -> {describe(failure)}"

    return outcome


def brief(request: Request) -> str:
    path, _, query = unquote(request.path).partition("?")
    if path == "/v1/alerts":
        return " ".join(["alerts", *sorted(query.split("&"))])
    if path != "/v1/batch":
        whole = f"{request.method} {re.sub('[?](?!id=).*', '', request.path)} {request.body}"
        return re.sub(r"POST /v1/sources/client:[\w-]+/claim \{}", "claim", whole).strip()
    lines = [json.loads(line) for line in request.body.splitlines()]
    writes = ", ".join(f"{line['op']} {line.get('id') or line['key']}" for line in lines)
    epoch = request.headers["Nearwatch-Fence"].split("@")[1]
    return f"batch {request.headers['Nearwatch-Seen']} {epoch} {writes}".strip()


def body_of(status: int, short: str) -> str:
    problem = r'{"status":\1,"detail":"no",\2}'
    text = re.sub("(?m)^(alerts|progress|other) (.*)", r"event: \1\ndata: \2\n\n", short.replace(" | ", "\n"))
    text = re.sub(r"@(\d+)", r'{"position":\1}', text)
    return re.sub(r"!(\d+)(.*)", f'{{"error":{problem}}}' if status == 200 else problem, text).replace(",}", "}")


class SharedCases(unittest.TestCase):
    maxDiff = None

    def test_all(self) -> None:
        cases = CASES.read_text().split("\n== ")[1:]
        self.assertGreater(len(cases), 20)
        for case in cases:
            name, *expected = case.strip().split("\n")
            with self.subTest(name):
                self.assertEqual(self.play(expected, 0 if name.startswith("impatient:") else 60), expected)

    def play(self, expected: list[str], patience: float) -> list[str]:
        script = list(expected)
        happened: list[str | Callable[[], str]] = []

        def answer(request: Request) -> Answer:
            happened.append(f"> {brief(request)}")
            if not script or not script[0].startswith(">"):
                return Answer(400)
            script.pop(0)
            while script[0].startswith("&"):
                happened.append(begin(client, script.pop(0)))
            happened.append(script[0])
            status, _, short = script.pop(0).removeprefix("< ").partition(" ")
            return Answer(int(status), body_of(int(status), short), {"Location": "/elsewhere"})

        client = Nearwatch(serve(self, answer), patience=patience)
        while script and not script[0].startswith(">"):
            at = len(happened)
            happened.append("")
            happened[at] = begin(client, script.pop(0))()
            client.close()
        return [each if isinstance(each, str) else each() for each in happened]
