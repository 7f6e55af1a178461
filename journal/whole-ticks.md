# A tick that is too heavy to route goes whole

The work in a tick is terms times groups. It must fit in bounded messages and memory, also for ticks that a log already holds. None of the options was measured against another.

| option | why not |
|---|---|
| Smaller ticks | The log does not know the boxes, and stored ticks stay as they are. One post alone can have half a million phrases |
| One answer in several messages | The matcher would have to hold them all, or stand in the middle of a tick, where it cannot be checkpointed, served or stamped |
| The matcher finds the phrases itself | It would keep a second filter of all its phrases, or build one for each such tick |

So the router sends the records, and the longest phrase that begins at each word. The matcher takes every beginning of that for a term. Routing only ever withholds
what cannot matter, so giving an engine more is always right. A result is the least k of a set, so one post may be offered in several slices. All slices are applied in one turn, and
nobody sees a copy between two ticks' ends.
