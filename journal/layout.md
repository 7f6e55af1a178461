# Sorting the code by job

## The problem

- The matcher's top package had 27 classes. One matched, and most of the rest were recovery. Its own files were in `matcher.store`, though the store had become another role.
- 67 class names occurred two to four times. `Holdings` and `Search` meant four things each. Log lines show only the short name, so `Mender` or `Pace` did not say whose it was.
- Each matcher listed its copies twice to each of a gateway's threads, once for watches and once for `/v1/changes`. Each thread kept two tables of them, and `Matching` told two servers of every event.

## The matcher

The top package now wires the parts, follows the plan and runs the copies. The other jobs are `copy`, `room`, `saving`, `history`, `mending`, `rebuild`, `refill`, `transfer`, `disk` and `storeless`. The price is that many
members became public, `Copy`'s fields among them, since Java has no visibility between a package and everyone. `saving` and `rebuild` still call back into the top package.

`storeless` has what only a cluster with no store needs. It has one public class, which only the top package may use. Moving the classes showed two things that others needed of them:
the check of a refused copy's history, which a cluster with a store relies on too, and a test that `Lineage` had borrowed. Both moved out. Deleting the package would take its calls in the top package with it. Some code elsewhere would then
never run: `Rebuilder`'s seeds, `Copy`'s setbacks, and the gateway's `LostGroups`.

## Names

In each set of equal names, at most one class kept the plain word. That was the client's where there was one, since users' programs name those. The rest gained the word that sets them apart: `BodySegment`, `FrameSegment` and `IndexSegment`.
The renames went by the compiler's own resolution of each name. A search for the word would not do, since `Match` and `Post` are also in strings and headers. `ArchitectureTest` keeps the names of top-level classes unique, outside the tests.

## One directory of copies

An offer for changes had four numbers for each copy: its group, its position, how far back its history went, and its *mark*, a recent position at which other copies probably stopped too.

| option | verdict |
|---|---|
| Send pages over delivery's link too | No. Pages are bulk, and would stand before watches |
| Put each copy's history and mark into delivery's frames | No. Those frames say nothing of a copy that keeps up, and go out every 25 ms whether or not anybody follows changes |
| Work out the marks in the gateway | No. Frames skip steps, so it does not see where copies stopped |
| Take groups and positions from delivery, and send only the distinct marks | Chosen. Copies in step share a mark |

How far back a history goes is no longer sent. A copy that does not know the position refuses the question, as it always could.

The danger was that watchers who hold up delivery's link would now hold up changes too. So a copy counts as being at its matcher's least mark, however old the directory's word is. A new copy is still not used until delivery has heard of it.

I expected to delete some 300 lines. The main code grew by 57. The two directories had looked alike, but nearly all of delivery's is about moving watches between copies, which changes never had. The gain is one source for who has what. Its effect on traffic and CPU was not measured.

## Copies and long files

A search for runs of six equal lines found 722 pairs in 1,614 files. Of those, 676 were alike only in shape, such as lists of fields. Among the largest 200, one was logic that two roles had each written: sending a state's chunks against credit, now `ChunkSender`. The copies of released
tokenizers in the tests are meant to stay as they were.

`Matching` had 613 lines and three jobs, and lost two to `EngineWork` and `RefillWiring`. `RaftConsensus` is as long, and stays, since it is one state machine.

## What went wrong

A move that changed no logic failed three cases of `TrimmedHistoryTest`. It had started two timers earlier, and the simulation draws each timer's lateness from the seed. The lost ticks for which those cases wait then never reached the matcher. They passed again with the timers in their old order.
So their scenario rests on the seed's draws, and any new timer in the matcher may undo it.
