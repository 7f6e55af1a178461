# A search that was read and sent back lost digits, or kept what had been changed

**Found by** testers of the clients.

**How it showed.**

- JavaScript: pausing a search rounded a 64-bit user id in `data`, and a blocked seller's id in `where`.
- Python: `del search["data"]` and a change of `1` to `True` got a receipt and did nothing. Any other edit of `data` was refused. Results also shared their `attributes` and `data` with the watch, so a reader could spoil later ones.
- Java and the command line: `1e3` went back as `1E+3`, `-0` as `0`, and a repeated key was dropped. One `1e-9999999999` in a filter made its whole page unreadable.

**Cause.** A read gives the value twice, parsed and as text, and nothing said which of the two the caller had changed. JavaScript had no text for `where`, and its own spread dropped that of `data`.

**Fix.** The parsed value decides, and the text only supplies digits. What is unchanged keeps its text. In an edited part, a number is looked up by its value, first where it stood and then anywhere. Two long numbers that parse alike cannot be told apart in an edited list, and are refused. Matching by index was rejected: deleting the first of two such ids would have kept the wrong one.

| Where the text lives, in JavaScript | Outcome |
|---|---|
| A hidden property, or a `WeakMap` | Lost by `{ ...search, paused: true }`, which is how people write it, or by a trip through storage |
| A symbol | Survives a spread only |
| Read the search again within `resubscribe` | The change would lose its place among the writes, and fail when reads do |
| **An ordinary member, `asRead`, only where parsing lost something** | Chosen. Without it, a whole number over 2^53 is refused |

Python's integers are exact, so it needs only to know whether `data_json` is still the one that was read. That is a subclass of `str`, which survives copies and pickles. After a trip through JSON, two that disagree are refused. Java's tree has numbers that print as they were read.

**A tester of the fix** found two new losses. In JavaScript, `dataJson` in place of `data` passed for a deletion if it equalled the text that was read. Only a search that `JSON.stringify` has marked is now in doubt, and that is refused. In Python, the text of any other read passed for the search's own. It now holds the very `id` object of its dict, since an equal id would not tell an earlier read of the same search.

**Later: Python's filters.** Its integers are exact, but `9007199254740993.0` in a `where` was read as a float, so a pause unblocked that seller and blocked the next. Filters compare numbers of 53 to 64 bits exactly, however they are written. Such a one in `where` or `attributes` is now read as an `int`, or as a `Decimal` if it has a fraction.
A text beside the value, as `data` has, would be lost on a trip through JSON, and only the value counts here (`test_a_long_whole_number…`).

**Cost.** Python copies each match of a result to its depth. A JavaScript `resubscribe` refuses a hand-written `1e18` too.

**Left.** `JSON.stringify` writes an infinity as `null`. So a `1e400` in `data` that a program has stored so counts as edited.

**Tests.** The last three of `values.test.js`; `test_a_search_that_is_sent_back…`, `test_an_edit_that_could_mean_two_things…`, `test_a_text_from_another_read…` and `test_a_reader_that_changes_a_match…` in Python; the first two of `SubscriptionTest`. All failed before, except the one of `dataJson` in JavaScript, which was not run on the first fix.
