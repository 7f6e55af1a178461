# The demo's buttons, the page's files, and what the clients had wrong

**Where the buttons live.** One of them kills a process, so a real cluster must not have them, and the page may only call its own origin.

| option | |
|---|---|
| A control port in the demo's process | It needs a second origin check, and a hole in the page's content security policy. Not built. |
| A gateway option that forwards `/demo` | Any node could be started with it. Not built. |
| Run the demo's one gateway inside the demo's process | The controls are a constructor argument that `nearwatch node` passes as null, the gateway's own origin check covers them, and it saves a JVM. Chosen. |

**The demo's weight.** Twelve JVMs with the serial collector and 384 MiB heaps, measured for 10 s from 45 s after start, one run
each on a shared machine:

| | cores | resident |
|---|---|---|
| Both compilers (chosen) | 1.02 | 1,911 MiB |
| The first compiler only | 1.12 | 1,479 MiB |

I expected the second to save much processor time. It saved only memory: the matchers, whose vector code needs the second
compiler, used 8 to 10 s each in the first minute with it and 11 to 15 s without.

The demo has its own small generator, since the benchmark's cities fall anywhere in a box, sea included, and its words are
syllables. The price is a fan-out of over 4 of 5 matchers: with 46 words and two copies, most posts are wanted nearly everywhere. Cutting
newcomers from 100 a second to 20 only took it from 4.9 to between 4.2 and 4.4, in single readings at different ages.

**Page files.** Leaflet comes from its WebJar at build time, so no copy is in the tree. No WebJar of the outlines was to be had, so
a script turns them into 1.4 MB of plain rings, which are committed; the page then needs no TopoJSON decoder.

**Found while writing the second client and trying odd files.**

- The Java client made batches of up to 2 million characters, and nginx refuses over 1 MiB by default with a 413, which is never
  retried. Both clients now stop under 1 MiB.
- A gateway that is cut off from its cluster keeps a stream alive with comments, so a timer on bytes never leaves it. A timer on
  events alone would make every watcher reconnect each 8 s while a group is lost. Both run, at 8 s and 32 s.
- Under `LC_ALL=C`, `post --text Café` stored two replacement characters and reported success. The launcher now sets a UTF-8 locale.
- A JSON array, or a comment above the first object, was taken for a table with no header, and quoted numbers were refused. All
  three are read now. Accountants' negatives, `(13.4)` and `13.4-`, stay refused by line.
