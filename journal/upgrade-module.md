# A module for older releases

## The problem

Eight classes that exist only for older releases lay in four modules. The wish was one `upgrade` module, as Lucene has for its old codecs.

## What moved

`StoreFounding`, `Amendments` and `TodaysWords`, 420 lines, from `cli`. They use four roles at once, so they lie above the roles, and `ArchitectureTest` lets no role use them.

## What stayed

| class | lines | why |
|---|--:|---|
| `OldTail` | 118 | It reads `LogCheckpoint`, `Entry` and `FrameSegment`, which are private to the log |
| `FirstSnapshot` | 82 | `EngineSnapshot.read` calls it, wherever a state is loaded |
| `StateCheck`, `StateAudit` | 233 | They are a step of `HistoryCheck`, on a running matcher's loop |
| `SavedGroup` | 142 | It reads today's backups too, through `CheckpointFile` and `BodySegment`, which are private to the matcher |

To move them, each role would have to make its file layouts public, and be handed its reader by the wiring, in the simulation too. That opens more borders than it draws.
Lucene can do it since its codecs are looked up by name.
