# The live page took `1,200` for text

**Found by** a tester of the clients.

**How it showed.** With `price = 1,200`, `price = .5` or `price = 1200 EUR`, the page subscribed to that text, and nothing ever matched.

**Cause.** [An earlier fix](bug-live-page-misleads.md) refused the near-numbers that had been reported, ranges and currency signs, and not the rest of their kind.

**Fix.** The page also refuses grouped digits, a decimal comma, a bare point or a plus, and a currency's code, unless they are in quotes. It does not guess, since `1,200` is 1200 to some and 1.2 to others.
The codes are the browser's own list, so `1.9 TDI` stays text.

**Test.** `conditions.test.js`, which failed first. It had held `rooms = 2,5` to be text. That was the same mistake, so the case now has `2,5 Zimmer`.

**Cost.** Text such as `top 10`, where `TOP` is a currency, needs quotes. The message says so.
