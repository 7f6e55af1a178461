import json
import threading
import unittest
from collections.abc import Iterable
from itertools import islice

from scripted import PATIENCE, Answer, Request, play, serve

from nearwatch import Change, Ended, HeldUp, Interrupted, Nearwatch, NearwatchError, Progress, Result, Resumable


def event(name: str, **data: object) -> str:
    return f"event: {name}\nid: {data['position']}\ndata: {json.dumps(data, ensure_ascii=False)}\n\n"


def delta(position: int, order: list[int], added: list[int]) -> str:
    insertions = [number for index, post in enumerate(added) for number in (order.index(post), index, 1.5)]
    posts = [{"id": f"p{post}", "position": post, "text": "vélo \u2028 🚲", "data": [[]]} for post in added]
    return event("results", position=position, changes=[[0, len(order), *insertions]], posts=posts)


def progress(position: int, run: str = "r") -> str:
    return event("progress", position=position, run=run)


def end(position: int) -> str:
    return event("end", id="s", position=position, reason="unsubscribed")


def stream(*events: str, hangs: bool = False) -> Answer:
    return Answer(200, "".join(events), hangs=hangs)


def results(events: Iterable[object]) -> list[list[int]]:
    return [[e.position, *(match["position"] for match in e.matches)] for e in events if isinstance(e, Result)]


class Watches(unittest.TestCase):
    def test_changes_are_applied_and_a_resume_names_what_is_known(self) -> None:
        url, requests = play(
            self,
            stream(delta(5, [3, 4], [3, 4]), progress(6), delta(8, [7, 3], [7]), delta(9, [9], [9])[:-9]),
            stream(delta(8, [7, 3], [7]), delta(11, [3, 4], [3, 4]), end(12)),
        )
        events = list(Nearwatch(url).watch("s"))
        self.assertEqual(results(events), [[5, 3, 4], [8, 7, 3], [11, 3, 4]])
        self.assertEqual(events[-1], Ended("s", "unsubscribed"))
        self.assertEqual(
            requests[1].json(), {"subscriptions": ["s"], "compact": True, "min_position": 8, "known_at": 6, "run": "r"}
        )

    def test_a_gateway_that_goes_back_is_left_unless_the_history_was_lost(self) -> None:
        url, requests = play(
            self,
            stream(delta(50, [3], [3]), progress(50)),
            stream(delta(40, [2], [2])),
            Answer(200, delta(7, [6], [6]) + end(8), {"Nearwatch-Afresh": "1"}),
        )
        self.assertEqual(results(Nearwatch([f"{url}/a", f"{url}/b"]).watch("s")), [[50, 3], [7, 6]])
        self.assertNotEqual(requests[1].path[:2], requests[2].path[:2])

    def test_a_change_that_does_not_fit_has_everything_sent_again(self) -> None:
        url, requests = play(self, stream(progress(4), delta(5, [3, 4], [3])), stream(delta(6, [3], [3]), end(7)))
        self.assertEqual(results(Nearwatch(url).watch("s")), [[6, 3]])
        self.assertNotIn("known_at", requests[1].json())

    def test_after_a_restart_changes_are_asked_for_only_with_every_result(self) -> None:
        url, requests = play(self, stream(delta(5, [3], [3]), end(6)), stream(delta(9, [8, 3], [8]), end(10)))
        client = Nearwatch(url)
        kept = [each for each in client.watch("s") if isinstance(each, Result)]
        self.assertEqual(results(client.watch("s", known=Progress(4, "r"), results=kept)), [[9, 8, 3]])
        self.assertEqual([requests[1].json()[name] for name in ("compact", "min_position")], [True, 5])
        next(client.watch("s", known=Progress(4, "r")))
        self.assertEqual(requests[2].json(), {"subscriptions": ["s"], "compact": False, "known_at": 4, "run": "r"})

    def test_a_reader_that_changes_a_match_spoils_no_later_result(self) -> None:
        url, _ = play(self, stream(delta(5, [3], [3]), delta(6, [3, 6], [6]), end(7)))
        seen = []
        for each in Nearwatch(url).watch("s"):
            if isinstance(each, Result):
                seen.append((each.matches[0]["id"], json.dumps(each.matches[0]["data"])))
                each.matches[0]["id"] = "mine"
                each.matches[0]["data"][0].append("mine")
        self.assertEqual(seen, [("p3", "[[]]")] * 2)

    def test_a_silent_stream_is_opened_again_and_a_refusal_is_raised(self) -> None:
        url, _ = play(self, stream(progress(4), hangs=True), Answer(401, '{"status":401,"detail":"no"}'))
        watch = Nearwatch(url, silence=1).watch("s")
        self.assertEqual([type(each) for each in islice(watch, 2)], [Progress, Interrupted])
        with self.assertRaises(NearwatchError) as raised:
            list(watch)
        self.assertEqual(raised.exception.status, 401)

    def test_comments_without_progress_are_reported_as_held_up(self) -> None:
        # The comment is too long to arrive with the progress.
        url, _ = play(self, stream(progress(4), f":{' ' * 100_000}\n\n", end(5)))
        watch = Nearwatch(url).watch("s")
        self.assertEqual(next(watch), Progress(4, "r"))
        watch._pulse._since_progress = 9
        self.assertEqual(list(watch), [HeldUp(4), Ended("s", "unsubscribed")])

    def test_another_thread_can_close_a_stream_that_is_being_read(self) -> None:
        url, _ = play(self, stream(progress(4), hangs=True))
        watch = Nearwatch(url, silence=2 * PATIENCE).watch("s")
        next(watch)
        rest: list[object] = []
        reader = threading.Thread(target=lambda: rest.extend(watch), daemon=True)
        reader.start()
        reader.join(0.2)
        watch.close()
        reader.join(PATIENCE)
        self.assertEqual((reader.is_alive(), rest), (False, []))

    def test_a_wide_watch_goes_in_pieces_that_a_proxy_lets_through(self) -> None:
        pieces: dict[int, str] = {}

        def answer(request: Request) -> Answer:
            pieces[int(request.path.split("piece=")[1][0])] = request.body
            lacks = [piece for piece in range(3) if piece not in pieces]
            return Answer(202, json.dumps({"lacks": lacks, "gateway": "g"})) if lacks else stream(progress(4))

        ids = [f"{number:044}" for number in range(50_000)]
        with Nearwatch(serve(self, answer)).watch(ids) as watch:
            self.assertEqual(next(watch), Progress(4, "r"))
        self.assertEqual(json.loads("".join(pieces.values()))["subscriptions"], ids)
        self.assertLess(max(map(len, pieces.values())), 1 << 20)


class Changes(unittest.TestCase):
    def test_they_resume_from_the_id_line_and_never_from_a_position(self) -> None:
        change = 'event: change\nid: 8\ndata: {"id":"s","position":9,"order":[],"added":[]}\n\n'
        url, requests = play(
            self, Answer(200, change, {"Nearwatch-After": "5", "Nearwatch-Run": "r"}), stream(progress(9))
        )
        with Nearwatch(url).changes() as changes:
            events = [each for each in islice(changes, 6) if not isinstance(each, Interrupted)]
        self.assertEqual(
            events,
            [Resumable(5, "r"), Change("s", 9, [], [], None), Resumable(8, "r"), Resumable(9, "r"), Progress(9, "r")],
        )
        self.assertEqual(requests[1].path, "/v1/changes?part=0/1&every_ms=1000&after=8&run=r")
