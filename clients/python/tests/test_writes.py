import copy
import json
import os
import pickle
import threading
import unittest
import warnings
from collections.abc import Callable
from datetime import UTC, datetime
from decimal import Decimal
from typing import Any

from scripted import PATIENCE, Answer, Request, play, serve

from nearwatch import Nearwatch, NearwatchError, _json


class Writes(unittest.TestCase):
    def setUp(self) -> None:
        self.batches: list[Request] = []
        self.open = threading.Event()
        self.open.set()
        self.client = self.enterContext(Nearwatch(serve(self, self.store)))

    def store(self, request: Request) -> Answer:
        self.open.wait(PATIENCE)
        if request.body:
            self.batches.append(request)
        answers = [
            {"error": {"status": 429, "detail": "full", "singly": True}}
            if json.loads(line).get("owner") == "unlucky" and len(self.batches) < 4
            else {"id": "x", "position": len(self.batches)}
            for line in request.body.splitlines()
        ]
        return Answer(200, "\n".join(map(json.dumps, answers)))

    def test_those_that_gather_go_in_order_in_batches_that_a_proxy_lets_through(self) -> None:
        self.open.clear()
        for number in range(300):
            self.client.later.put(str(number), lat=1, lon=2, text="ü" * 5000)
        self.open.set()
        self.client.close()
        sent = [json.loads(line)["id"] for batch in self.batches for line in batch.body.splitlines()]
        self.assertEqual(sent, [str(number) for number in range(300)])
        self.assertIn(len(self.batches), [4, 5])
        self.assertLess(max(len(batch.body.encode()) for batch in self.batches), 1 << 20)

    def test_a_subscribe_that_is_refused_singly_holds_up_no_post(self) -> None:
        refused = self.client.later.subscribe(lat=1, lon=2, k=1, owner="unlucky")
        self.assertLess(self.client.post(lat=1, lon=2).position, refused.result(PATIENCE).position)

    def test_values_arrive_as_they_were_given(self) -> None:
        self.client.put(
            "a",
            key="k",
            lat=Decimal("52.50"),
            lon=0.1,
            text="é\ud83d\n",
            expires_at=datetime(2030, 1, 2, tzinfo=UTC),
            attributes={"sizes": (1, "M"), "big": 2**70, "sold": False},
            data_json='{"a": 1.10,\n"a": 2}',
        )
        self.assertEqual(
            self.batches[0].body,
            '{"lat":52.50,"lon":0.1,"text":"é\\ud83d\\n","expires_at":"2030-01-02T00:00:00+00:00",'
            '"attributes":{"sizes":[1,"M"],"big":1180591620717411303424,"sold":false},'
            '"op":"put","id":"a","key":"k","data":{"a": 1.10, "a": 2}}',
        )

    def test_what_json_cannot_hold_is_refused_and_not_sent(self) -> None:
        endless: list[object] = []
        endless.append(endless)
        naive = datetime(2030, 1, 1, tzinfo=UTC).replace(tzinfo=None)
        fields: list[dict[str, Any]] = [
            *({"data": bad} for bad in [{1, 2}, b"x", {1: 2}, Decimal("NaN"), naive, endless]),
            *({"data_json": bad} for bad in ['1, "op": "withdraw"', "NaN", "", None]),
            {"data": 2, "data_json": "1"},
        ]
        for bad in fields:
            with self.subTest(bad), self.assertRaises(NearwatchError) as raised:
                self.client.post(lat=1, lon=2, **bad)
            self.assertEqual((raised.exception.status, raised.exception.invalid), (400, True))
        self.assertEqual(self.batches, [])

    def resent(self, data: str, edit: Callable[[Any], object], copied: Callable[[Any], Any] = copy.deepcopy) -> str:
        """The end of what is sent for a search that was read with this data."""
        search = copied(_json.parse(f'{{"id":"s1","since":1,"data":{data}}}'))
        edit(search)
        self.client.resubscribe("s1", search, key="k")
        return self.batches[-1].body.partition('"key":"k"')[2].removeprefix(',"data":')[:-1]

    def test_a_search_that_is_sent_back_has_every_edit_and_every_other_digit(self) -> None:
        long = "0.12345678901234567890123"
        cases: list[tuple[str, Callable[[Any], object], str]] = [
            ('{"a":1.10,"a":1e400}', lambda s: s.update(paused=True), '{"a":1.10,"a":1e400}'),
            ('{"a":1}', lambda s: s.pop("data"), ""),
            ('{"a":1}', lambda s: s.update(data=None), "null"),
            ('{"a":1}', lambda s: s["data"].update(a=True), '{"a":true}'),
            ('{"a":1}', lambda s: s["data"].update(a=1.0), '{"a":1.0}'),
            ('{"a":1.10,"b":1e400}', lambda s: s["data"].update(c=1.1), '{"a":1.10,"b":1e400,"c":1.1}'),
            (f"[1,2.50,{long}]", lambda s: s["data"].pop(0), f"[2.50,{long}]"),
            (f'{{"a":{long}}}', lambda s: s.update(data={"b": s["data"]["a"]}), f'{{"b":{long}}}'),
        ]
        for data, edit, sent in cases:
            with self.subTest(data):
                self.assertEqual(self.resent(data, edit), sent)

    def test_a_long_whole_number_of_a_filter_or_an_attribute_goes_back_with_its_value(self) -> None:
        cases = [
            ("9007199254740993.0", "9007199254740993"),
            ("-9.007199254740993e15", "-9007199254740993"),
            ("1152921504606846976.00", "1152921504606846976"),
            ("2.5e3", "2500.0"),
            ("1e30", "1e+30"),
        ]
        for read, sent in cases:
            with self.subTest(read):
                page = _json.parse(f'{{"subscriptions":[{{"id":"s1","where":{{"seller":{{"not":[{read}]}}}}}}]}}')
                self.client.resubscribe("s1", json.loads(json.dumps(page["subscriptions"][0])))
                self.assertIn(f'"not":[{sent}]', self.batches[-1].body)
                self.client.put("p1", lat=1, lon=2, **_json.parse(f'{{"attributes":{{"seller":{read}}}}}'))
                self.assertIn(f'"seller":{sent}}}', self.batches[-1].body)

    def test_an_edit_that_could_mean_two_things_is_refused(self) -> None:
        def saved(search: object) -> Any:
            return json.loads(json.dumps(search))

        twins = "[0.10000000000000000001,0.10000000000000000002]"
        self.assertRaises(NearwatchError, self.resent, twins, lambda s: s["data"].pop(0))
        self.assertRaises(NearwatchError, self.resent, "1", lambda s: s.update(data_json="true"))
        self.assertRaises(NearwatchError, self.resent, "1", lambda s: s.update(data=True), saved)
        self.assertRaises(ValueError, self.resent, "1", lambda s: s.pop("data"), saved)

    def test_a_text_from_another_read_is_the_callers_own(self) -> None:
        earlier = _json.parse('{"id":"s1","since":1,"data":2}')["data_json"]
        self.assertRaises(NearwatchError, self.resent, "1", lambda s: s.update(data_json=earlier))
        self.assertRaises(ValueError, self.resent, "1", lambda s: (s.update(data_json=earlier), s.pop("data")))
        self.assertEqual(self.resent("1", lambda s: s.update(data=3), lambda s: pickle.loads(pickle.dumps(s))), "3")

    def test_a_callback_that_would_wait_for_its_own_thread_is_told_so(self) -> None:
        raised: list[Exception] = []

        def write_again(_: object) -> None:
            try:
                self.client.withdraw("b")
            except RuntimeError as refusal:
                raised.append(refusal)

        self.open.clear()
        self.client.later.withdraw("a").add_done_callback(write_again)
        self.open.set()
        self.client.close()
        self.assertEqual(len(raised), 1)

    def test_the_child_of_a_fork_has_its_own_source_and_none_of_its_parents_writes(self) -> None:
        self.open.clear()
        self.client.later.withdraw("parent")
        with warnings.catch_warnings(action="ignore"):
            child = os.fork()
        if child == 0:
            os._exit(0 if self.client.later.withdraw("child").exception() is None else 1)
        self.open.set()
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.client.close()
        self.assertCountEqual([batch.json()["id"] for batch in self.batches], ["parent", "child"])
        self.assertEqual(len({batch.headers["Nearwatch-Fence"] for batch in self.batches}), 2)


class Answers(unittest.TestCase):
    def test_a_number_that_python_cannot_hold_spoils_no_answer(self) -> None:
        digits = "7" * 9000
        parsed = _json.parse(f'{{"matches": [ {{"data": {digits}}} , {{"attributes": {{"data": 1}}}} ], "data": [ ]}}')
        self.assertEqual([match.get("data_json") for match in parsed["matches"]], [digits, None])
        self.assertEqual((parsed["matches"][0]["data"], parsed["data_json"]), (Decimal(digits), "[ ]"))

    def test_only_a_writes_own_refusal_calls_it_invalid(self) -> None:
        problem = '{"status":400,"detail":"no"}'
        refusals = [Answer(413, "<html>"), Answer(400, problem), Answer(200, f'{{"error":{problem}}}')]
        with Nearwatch(play(self, Answer(200), *refusals)[0]) as client:
            failures = [client.later.withdraw("a").exception(PATIENCE) for _ in refusals]
        self.assertEqual([isinstance(each, NearwatchError) and each.invalid for each in failures], [False, False, True])

    def test_a_call_turns_to_the_next_gateway(self) -> None:
        url, requests = play(self, Answer(0), Answer(200, "{}"))
        Nearwatch(f"{url}/a, {url}/b/", token="secret\n").call("GET", "/v1/cluster")
        self.assertCountEqual([each.path for each in requests], ["/a/v1/cluster", "/b/v1/cluster"])
        self.assertEqual(requests[0].headers["Authorization"], "Bearer secret")

    def test_mistakes_are_refused_at_once(self) -> None:
        nothing: Any = None
        for urls in ["localhost:7700", "", "http://user:secret@localhost", list[str]()]:
            with self.subTest(urls), self.assertRaises(ValueError):
                Nearwatch(urls)
        with self.assertRaises(TypeError):
            Nearwatch(play(self, Answer(400))[0]).subscriptions(nothing)
