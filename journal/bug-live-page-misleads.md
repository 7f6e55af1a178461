# The live page misled in small ways

**Found by** a tester of the page, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A double click on "Take down" withdrew two listings | The list moves up within the double click | Only the first click counts. To disable the button while its call runs would not be enough, since the call is quicker than the second click |
| `price = 20-50` and `20 OR 30` waited for ever | Whatever was no number was text | `or` may be in capitals. A range, `20+` or a price with its sign is refused unless it is in quotes |
| `price < 100` was refused without naming `<` | One message served for every bad line | The sign is named |
| The total beside "Recent moves" left out copies | The list has all changes of the plan, and the total only moves | Both now say what they are |
| No paused planner, no warnings, and "and 3 more" led nowhere | They were never drawn | They are, and the rest opens |
| "Within km" of -1 gave "within_m … got -1000" | The API's error was passed on | The field has a least value, and other filters are called by their labels |
| Stop showed no wait, and its error outlived the outage | | It says "Stopping", and the error goes when the stream returns |
| "Kill a matcher" showed no effect on a phone | The buttons' notes were hidden there | A busy button shows its note |
| Tabbing past the map stopped it following | Any key counted as moving it | Only those that do |
| Focus was lost after Stop | Its button was hidden | It goes to Watch |
| A new price had a contrast of 3.6 | The accent is for shapes and large figures | A darker one for text |

**Tests.** `conditions.test.js`, and in a browser `page-store.test.js` and `demo.test.js`.

**Cost.** A size such as `38-40` now needs quotes.
