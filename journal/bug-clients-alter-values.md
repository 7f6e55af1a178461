# The clients changed floats, NaN and invalid dates

**Found by** a tester of the clients and the sink, in plain use.

**How it showed.** A Java or Connect `float` of 49.99 was stored as 49.9900016784668, and missed `max: 49.99`. Java stored NaN as the text "NaN". JavaScript dropped a limit of NaN and an invalid expiry.

**Causes.** For a tree with exact numbers, Jackson widens a float before it takes the digits, and it quotes what JSON has no number for. `JSON.stringify` writes `null`, which the gateway reads as absent.

**Fix.** `ExactMapper` gives a float its shortest digits, wherever it stands. Turning off Jackson's exact numbers for such trees was simpler, but respells doubles (`0.00010` becomes `1.0E-4`), so equal puts would have become edits, and alerted, after the upgrade. A serializer for `Float` would miss arrays and nodes.

Both clients refuse what JSON cannot hold, with 400 and the field's name. Going through the other types found more:

| type | before | now |
|---|---|---|
| JavaScript's `Map`, `Set`, `Promise`, typed arrays | `{}` or an object of indexes, so a `where` filtered nothing | refused |
| A function or a symbol; `undefined` in a list | dropped; `null` | refused |
| Connect's bytes in `fields.text` | Base64, as the post's text | a dead letter |
| Connect's `Decimal` as a key | a dead letter | the id, if it is whole |
| `fields.data=data` | a tree that contained itself | the post's own data |

A float that Java itself widens, as in `Post.of(52.52f, ...)`, is a double before the client sees it.

**Cost.** One more walk over each write. With a million puts against a stand-in gateway in the same process, on an idle AMD EPYC, JavaScript made 77,000, 85,000 and 91,000 a second, in turn with 85,000, 108,000 and 107,000 for 0.4.0. That includes the dating and fencing of writes. Java was not measured.

**Tests.** `both-clients.txt`, `values.test.js`, `NearwatchTest.everyKindOfNumberKeepsItsDigits` and `PostMappingTest`.
