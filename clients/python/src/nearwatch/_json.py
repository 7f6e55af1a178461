"""JSON that keeps users' values as they were given."""

import json
import math
import re
from collections.abc import Iterator, Mapping
from datetime import datetime
from decimal import Decimal
from typing import Any

from ._errors import NearwatchError

# Python refuses to read a longer int, and a post may hold one.
_LONGEST_INT = 4000

# The members of an answer that may have `data`, like the answer itself.
_HOLDERS = frozenset(["post", "posts", "matches", "added", "alerts", "subscriptions"])

_GAP = re.compile(r"[\s,:]*")
_DEEPEST = 64

# A float holds any number with fewer digits, unless its exponent is long too.
_MAY_BE_ROUNDED = re.compile(r"[\d.]{17}|[eE][-+]?\d{3}")

# Filters compare numbers of 53 to 64 bits exactly, however they are written.
_COMPARED = frozenset(["where", "attributes"])
_MAY_BE_LARGE = re.compile(r"\d(?:\d{15}\.|[eE]\+?\d)")


class _ReadText(str):
    """A `data_json` that the client has made."""

    id: object
    """The very string that its holder has. That tells one read from the next, and lasts through copies and pickles."""


def _read_text(text: str, id: object) -> _ReadText:
    marked = _ReadText(text)
    marked.id = id
    return marked


def _has_text_as_read(holder: Mapping[str, Any]) -> bool:
    """If so, and its `data` differs, that is what the caller has changed."""
    text = holder["data_json"]
    return isinstance(text, _ReadText) and "id" in holder and text.id is holder["id"]


def sent_back(search: Mapping[str, Any], id: str) -> dict[str, Any]:
    """The fields of a search that may have been read, to be written under this id."""
    fields = {name: value for name, value in search.items() if name not in ("since", "position", "matches")}
    if "data_json" in search and _has_text_as_read(search):
        text = fields.pop("data_json")
        if "data" in search:
            fields["data_json"] = _read_text(text, id)
    elif "data_json" in search and "since" in search and "data" not in search:
        raise ValueError("this search has data_json but no data; remove both, or give both")
    return {**fields, "id": id}


class _Spelling(str):
    """A number with a fraction or an exponent, as it was written."""

    __slots__ = ()


def _refuse_constant(name: str) -> None:
    raise ValueError(f"{name} is not JSON")


def _compared_number(text: str) -> float | int | Decimal:
    near = float(text)
    if not 2**53 <= abs(near) <= 2**64:
        return near
    exact = Decimal(text)
    return int(exact) if exact == int(exact) else exact


_DECODER = json.JSONDecoder(
    parse_int=lambda digits: int(digits) if len(digits) <= _LONGEST_INT else Decimal(digits),
    parse_constant=_refuse_constant,
)
_SPELLINGS = json.JSONDecoder(parse_int=_DECODER.parse_int, parse_float=_Spelling)
_COMPARED_NUMBERS = json.JSONDecoder(parse_int=_DECODER.parse_int, parse_float=_compared_number)
_encode = json.JSONEncoder(ensure_ascii=False).encode


def parse(text: str) -> Any:
    """Gives None for what is not JSON, such as a proxy's page. Whatever has `data` also gets `data_json`."""
    try:
        whole = _DECODER.decode(text)
    except (ValueError, RecursionError):
        return None
    if isinstance(whole, dict) and ('"data"' in text or _may_round_a_compared_number(text)):
        _keep_digits(text, _skip(text, 0), whole, _HOLDERS)
    return whole


def _may_round_a_compared_number(text: str) -> bool:
    return any(f'"{name}"' in text for name in _COMPARED) and bool(_MAY_BE_LARGE.search(text))


def _skip(text: str, at: int) -> int:
    gap = _GAP.match(text, at)
    return gap.end() if gap else at


def _keep_digits(text: str, at: int, value: Any, holders: frozenset[str]) -> int:
    """Walks a value's text, and gives its end. Users' own names may be "data" too, so it goes by where one stands."""
    if text[at] == "[" and isinstance(value, list):
        for element in value:
            at = _keep_digits(text, _skip(text, at + (text[at] == "[")), element, holders)
        return text.index("]", at) + 1
    if text[at] != "{" or not isinstance(value, dict):
        return _DECODER.raw_decode(text, at)[1]
    at = _skip(text, at + 1)
    while text[at] != "}":
        name, at = _DECODER.raw_decode(text, at)
        start = _skip(text, at)
        if name in holders:
            at = _keep_digits(text, start, value[name], frozenset())
        elif name in _COMPARED:
            value[name], at = _COMPARED_NUMBERS.raw_decode(text, start)
        else:
            at = _DECODER.raw_decode(text, start)[1]
        if name == "data":
            value["data_json"] = _read_text(text[start:at], value.get("id"))
        at = _skip(text, at)
    return at + 1


def copied(parsed: Any) -> Any:
    """Shares no dict or list with it. `copy.deepcopy` takes several times as long."""
    copy = parsed.copy()
    for key, each in parsed.items() if isinstance(parsed, dict) else enumerate(parsed):
        if isinstance(each, (dict, list)):
            copy[key] = copied(each)
    return copy


def line(write: Mapping[str, Any]) -> bytes:
    """A write as one line. What JSON cannot hold is refused, and never left out or changed."""
    apart = ("data", "data_json") if "data_json" in write else ()
    members = [f"{_encode(name)}:{_text(name, value, 0)}" for name, value in write.items() if name not in apart]
    if "data_json" in write:
        members.append(f'"data":{_verbatim(write)}')
    # Half a surrogate pair becomes its JSON escape.
    return f"{{{','.join(members)}}}".encode(errors="backslashreplace")


def _verbatim(write: Mapping[str, Any]) -> str:
    text: str = write["data_json"]
    try:
        parsed = _DECODER.decode(text)
    except (ValueError, TypeError, RecursionError) as cause:
        raise NearwatchError(400, f"data_json must be the text of one JSON value: {cause}") from None
    if "data" not in write or _is_same(write["data"], parsed):
        return text.replace("\r", " ").replace("\n", " ")
    if not _has_text_as_read(write):
        raise NearwatchError(400, "data and data_json differ; leave out data_json, or give the same value in both")
    spelled = _SPELLINGS.decode(text)
    rounded = [each for each in _spellings_in(spelled) if _MAY_BE_ROUNDED.search(each)]
    return _text("data", _respelled(write["data"], spelled, rounded, 0), 0)


def _is_same(value: object, parsed: Any) -> bool:
    """Unlike `==`, it tells 1 from 1.0 and True."""
    if isinstance(value, Mapping) and isinstance(parsed, dict):
        return value.keys() == parsed.keys() and all(_is_same(value[key], parsed[key]) for key in parsed)
    if isinstance(value, list | tuple) and isinstance(parsed, list):
        return len(value) == len(parsed) and all(map(_is_same, value, parsed))
    plain = float(parsed) if isinstance(parsed, _Spelling) else parsed
    return isinstance(value, type(plain)) and isinstance(value, bool) == isinstance(plain, bool) and value == plain


def _spellings_in(spelled: object) -> Iterator[_Spelling]:
    if isinstance(spelled, _Spelling):
        yield spelled
    elif isinstance(spelled, dict | list):
        for each in spelled.values() if isinstance(spelled, dict) else spelled:
            yield from _spellings_in(each)


def _respelled(value: object, was: object, rounded: list[_Spelling], depth: int) -> object:
    """Edited data, whose floats have the digits with which they were read. `was` is what stood in its place."""
    if _is_same(value, was):
        return was
    if depth > _DEEPEST:
        return value
    match value:
        case Mapping():
            return {
                key: _respelled(each, was.get(key) if isinstance(was, dict) else was, rounded, depth + 1)
                for key, each in value.items()
            }
        case list() | tuple():
            return [_respelled(each, was, rounded, depth + 1) for each in value]
        case float():
            near, anywhere = ([each for each in some if float(each) == value] for some in (_spellings_in(was), rounded))
            found = near or anywhere
            if len(set(found)) > 1 and any(each in rounded for each in found):
                raise NearwatchError(400, f"{value} in data may be {' or '.join(found)}; give it as a Decimal")
            return found[0] if found else value
    return value


def _text(name: str, value: object, depth: int) -> str:
    if depth > _DEEPEST:
        raise NearwatchError(400, f"{name} is nested too deeply, or holds itself")
    match value:
        case _Spelling():
            return value
        case str() | bool() | None:
            return _encode(value)
        case int():
            return str(Decimal(value))
        case float() if math.isfinite(value):
            return float.__repr__(value)
        case Decimal() if value.is_finite():
            return str(value)
        case float() | Decimal():
            raise NearwatchError(400, f"{name} must be a finite number, got {value}")
        case datetime() if value.utcoffset() is not None:
            return _encode(value.isoformat())
        case datetime():
            raise NearwatchError(400, f"{name} needs a time zone, got {value}")
        case list() | tuple():
            return f"[{','.join(_text(name, each, depth + 1) for each in value)}]"
        case Mapping() if all(isinstance(key, str) for key in value):
            members = (f"{_encode(key)}:{_text(key, each, depth + 1)}" for key, each in value.items())
            return f"{{{','.join(members)}}}"
        case Mapping():
            raise NearwatchError(400, f"the keys in {name} must be strings")
    raise NearwatchError(400, f"{name} must be a JSON value, got a {type(value).__name__}")
