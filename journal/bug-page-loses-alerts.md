# The live page lost alerts at a reload, and mishandled its area

**Found by** a tester of the page, in Chromium.

## Alerts

**How it showed.** Of nine listings that were put across a reload, four never alerted, and the earlier ones were wiped. All went when `k` was changed, and those beyond ten had no count.

**Cause.** The list lived only in memory, and a page that opened began at the present. Another `k` made another subscription.

| Option | Verdict |
|---|---|
| Read again from the search's beginning at each visit | It reads everybody's alerts since then, and gets 410 after a day |
| **Keep the place, the latest ten and a count together in local storage** | Chosen. Tabs overwrite each other's, which is harmless, since each is whole as of its place |

An alert becomes a mere count only once the place is past it, or a repeat would be counted twice. A search that only gets another `k` carries on the list of the one that it replaces, and takes the alerts of both ids.

**A wrong first try** changed `k` in place, by a `PUT`. A tester of the fix reloaded before the answer, and the page then listed 2 posts under a form that said 5. A new subscription has no such moment of doubt.

## The area

| How it showed | Fix |
|---|---|
| "Remove the area" went away, though the search was refused without it | It stays while the search that is shown has an area |
| After Stop the area was hidden, but limited the next search | An area that is only in the form is sketched |
| A redrawn area kept the first one's pin | A pin in the middle of the old area moves to that of the new |
| A double click acted twice, the second time on whatever had taken the button's place | The second click is ignored |
| Three corners in a line passed, and the first corner did not close the shape | Both mended |

**Left.** On a phone the buttons cover much of the map while one draws.

**Test.** `page-alerts.test.js`.
