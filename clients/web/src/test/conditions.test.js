import assert from "node:assert/strict";
import { test } from "node:test";
import { conditionTexts, parseConditions, parsePhrases, phrasesText } from "../main/page/conditions.js";

test("conditions are read as people type them", () => {
  assert.equal(parseConditions(" , "), undefined);
  assert.deepEqual(parseConditions("price≤99.5; price >= -1,body type == mini van or 4, new=true,"), {
    price: { max: 99.5, min: -1 },
    "body type": ["mini van", 4],
    new: true,
  });
  assert.deepEqual(parseConditions('zip = 01067 or “10115”, rooms = 2,5 Zimmer, says = "a, b or c"'), {
    zip: ["01067", "10115"],
    rooms: "2,5 Zimmer",
    says: "a, b or c",
  });
});

test("a condition that might mean something else is refused", () => {
  const lines = ["cheap", "a < 1", "a != 1", "a =", "a =< 1", "a <= 1,000", "a <= €5", "a <= 1 or 2", 'a = "b'];
  lines.push("a = 1 and b = 2", "a = b|c", "a = 1, a = 2", "a <= 1, a <= 2", "a = 12345678901234567890");
  for (const line of lines) assert.throws(() => parseConditions(line), SyntaxError, line);
});

test("a value that is nearly a number is refused unless it is in quotes", () => {
  const values = ["20-50", "20 – 50", "20..50", "20 to 50", "20+", "€20", "20 €", "19.99-25€"];
  values.push("1,200", "1 200", "1'200", "1.200,50", "1.200.000", "19,99", ".5", "5.", "+5", "−5", "1200 EUR", "usd 5");
  for (const value of values) {
    assert.throws(() => parseConditions(`price = ${value}`), /no plain number/, value);
    assert.deepEqual(parseConditions(conditionTexts({ price: value })[0]), { price: value });
  }
  assert.deepEqual(parseConditions("engine = 1.9 TDI, version = 1.2.3"), { engine: "1.9 TDI", version: "1.2.3" });
  assert.deepEqual(parseConditions("day = 2030-01-31, model = 3-series"), { day: "2030-01-31", model: "3-series" });
});

test("“or” may be in capitals", () => {
  assert.deepEqual(parseConditions("price = 20 OR 30, state = WA or OR"), { price: [20, 30], state: ["WA", "OR"] });
});

test("a sign that is not offered is named", () => {
  for (const sign of ["<", ">", "!=", "<>"]) {
    assert.throws(() => parseConditions(`price ${sign} 100`), new RegExp(`“${sign}” is not offered`));
  }
});

test("conditions that the page writes back into its form mean the same", () => {
  const texts = ["", " ", "1", "true", "or", "a or b", "a, b", 'x"\\', "<=", "__proto__", "12345678901234567890", "é"];
  for (const text of texts) {
    const where = Object.fromEntries([
      [text, [text, 1e-7, false]],
      ["n", { min: 0, max: 2 }],
    ]);
    assert.deepEqual(parseConditions(conditionTexts(where).join(", ")), where);
  }
});

test("a refusal advises only what would be taken", () => {
  assert.throws(() => parseConditions("price <= 50€"), /needs one plain number, such as 1200.5$/);
  assert.throws(() => parseConditions("price <= 100, price <= 50"), /one <= and one >= at most/);
  assert.throws(() => parseConditions("size = S, size = M"), /join its values with “or”/);
});

test("“or” parts keywords, unless it is in quotes", () => {
  const phrases = ["bike", "sofa", "trick or treat", "2,5 Zimmer", '27" screen'];
  assert.deepEqual(parsePhrases('bike or sofa, “trick or treat” OR 2,5 Zimmer, 27" screen', true), phrases);
  assert.deepEqual(parsePhrases(phrasesText(phrases), true), phrases);
  assert.deepEqual(parsePhrases('27" screen, 32" screen', true), ['27" screen', '32" screen']);
});
