# The manual's shape

## The problem

A trial of 0.5.0 on a listings site took over 15,000 words of reading. The only page on the API explained `StrictMath`
at its 26th line, and fencing before how to read a result. The README listed 29 known issues, such as "Routers that are
late get more to send", which tell a newcomer nothing. Elsewhere each rule was there, but so clipped that only someone
who knew the code could read it.

## The options

These were weighed by argument, and only the last was built.

| Option | Verdict |
|---|---|
| Cut the rare cases | The shortest. But most are limits or remedies that a test or a bug has shown to matter, and nothing else tells an operator of them |
| Keep the pages, and put the easy part first on each | A reader cannot tell where to stop, and the first day still takes four long pages |
| Move every page but the guides to `docs/reference/` | It was tried, and undone. A page on backups or Kafka is read from top to bottom for one task, so it is no reference. It also moved pages that programs read by their paths |
| **Four guides, pages for tasks, and a reference** | Chosen. `CONTRIBUTING.md` says which kind of fact goes where |

Two kinds of clause stood on nearly every page, and each now has one home. "With a store" went to `without-a-store.md`,
and the other pages assume a store wherever they can. "Once finalized" and the names of old releases went to
`upgrades.md`. The glossary's terms for the internals have a page of their own.

## Words

These are by `wc -w`, examples included. "Before" is 4d1fd0d1.

| | Before | After |
|---|--:|--:|
| README | 1,596 | 1,373 |
| A listings site | 594 | 614 |
| The API: all of it before, a guide now | 5,432 | 1,078 |
| Three machines: `operations.md` before, `cluster.md` now | 3,145 | 669 |
| **These four** | 10,767 | 3,734 |
| The twelve pages for tasks, `operations.md` among them | 16,522 | 18,458 |
| The reference, with the old `api.md` and both glossaries | 15,936 | 18,498 |
| Architecture and contributing | 2,787 | 3,104 |
| The changelog | 11,355 | 7,989 |
| **All of these, each page once** | 48,790 | 51,783 |

**The first day's reading is a third of what it was, but the manual as a whole is longer.** I had expected the removal
of repeats to pay for the plainer sentences. There were hardly any: a comparison of all pairs of sentences found some
thirty that share over half their words, and most of those are rules that a page needs in order to stand alone. To spell
out a clipped rule took about a seventh more words. The changelog shrank, since the fixes of 0.3.0 and 0.5.0 are now
grouped by kind. The journal still has each bug.

## How it was checked

- **Nothing lost.** A script listed every number with its unit, option, setting, test name and piece of code in the old
  pages, and looked for each in the new ones, with its count. Of 391 numbers, 88 options and 246 names, it found three
  missing, which were put back. That shows nothing about a reason or a condition, so each page was also rewritten with
  the old one beside it.
- **Still true.** Every setting, option, metric and class that the manual names was looked for in the source, and about
  twenty reworded rules were tried on a single server. These were out of date or unclear:
  - "A subscription ends only when it is unsubscribed" left out expiry.
  - `CONTRIBUTING.md` said that a restore respells a store.
  - The wait before a rebuild left out the case of crashed holders, which is about a second.
  - The changelog advised a boolean attribute for each tag, though attributes can now be lists.
  - An empty batch was said to get you a recent position. It does so only by its 412.
- **The guides run.** Every command of the four pages was typed into the package, with other ports. The three machines
  were three loopback addresses, of which one was stopped, started again, and then started on an empty folder. Tests now
  type the README, `listings.md` and `api.md`.

`cluster.md` has no test, since its 18 processes would be slow on two cores, and it has never been followed on three
real machines. No person has read the new pages, so whether a stranger understands them is a model's judgement.
