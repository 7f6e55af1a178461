# The store after a leap

## The problem

A forced recovery may go on from a log node that lacks the last writes. A copy of a shard that had seen one was thrown away, as a matcher's is. All copies follow the
feed within milliseconds, so that was usually every copy. With the feed trimmed, losing 200 records that changed nothing lost the whole store. A test showed it.

A copy cannot undo a write: a merge may have dropped what a lost remove removed. And it should not, since the lost writes were acknowledged, and some are withdrawals.
So a copy crosses the leap with what it has. It is then no longer a function of the feed alone, and the copies of a shard may differ. One must become the truth.

## What names a copy

| option | verdict |
|---|---|
| The node that has it | A node can come back on an old or empty disk under the same name. And copies that are equal would be fetched for nothing |
| Its position and checksum, with every copy stopped at the leap | After two leaps with no choice between, a copy must cross the first to have what the log has. So copies cannot wait at a leap |
| **Its trail**: where it set out for each leap | Chosen. Copies cross and follow the feed at once. Equal trails mean equal contents, so in the usual case nothing is fetched |

## When the choice is final

| option | verdict |
|---|---|
| One plan record, after which the winner answers and the others fetch | Until they have, edits are acknowledged against one disk. If that is lost, the shard waits for good, though two copies have all that the log has |
| Nodes fetch the furthest copy that the roster shows, and one record notes that they agree | A further copy that appears just then can be fetched over all the copies that the record names, by nodes that have yet to hear of it |
| **Two records**: choose, fetch, settle | Chosen. A claim counts only if it was made under the last choice. Nothing answers before the second record, so a winner whose disk is lost can be replaced |

The price is that a shard is out of service for as long as a fetch takes, if a holder that is up was behind at the recovery.

Any store node may claim, since the lost history may have moved the shard off every holder that the plan still knows. The planner does not wait for a node that is dead, since a forced recovery
usually follows the loss of hosts. It does wait, with no limit, for one that is up and has not spoken, and `problems` names it: an operator is there, and a guess would lose writes.

A further copy that returns after the second record does not win, and is [kept for an operator](store-holds.md). To let it win would undo edits: a `DELETE` that found nothing would see the post appear. For the same reason such a copy
ranks below the chosen ones at the next leap. It does win there if no other is left, so a second recovery is the way out when all the chosen copies are lost.

## What else a lost write touches

- **Subscribes** in a gap are hidden, and not removed. Their lanes may be lost, and their ids already read as lost. But the recovery may be taken back.
- **Shards end at different positions.** Nothing spans shards: an id has one shard, and its replacement is one tick.
- **Retry keys** of lost writes are gone. A retried `POST` is stored again, and the sweep removes the older post with its id.
- **The log's edit window** already refused lookups from before a leap. But an edit's answer keeps the old post as an ordinal, which a lost post lacks. I had assumed that the log needed no change;
  a test showed a wrong `replaced`. Such a post is now numbered by its leap and its distance into the gap.
- **A store node used to exit** when its plan was lost, and so dropped up to 90 s of writes that perhaps no disk had. It now takes the plan anew, as a gateway does.
- **A whole feed** no longer makes a shard again if the chosen copy has lost writes.

## Taking a recovery back

The better log has records that the chosen copy may have skipped. To merge them in would put records out of order in the segments, so the copy goes back to its files from before the leap.
I first built that into the shard's files, as one kept checkpoint for each trail, in about 150 lines. The matchers needed the same, so both now keep whole folders by hard links, and mine was deleted.
The trail guards fetches: a node takes no copy that skipped records which its own feed has.

## A rollback before the leap

A copy in a gap has no checksum to compare. So if the log was rolled back, took writes while the store was away, and was then forced on, the copy leapt over those writes and answered without them.
A checkpoint now has the log's runs. If they part from the log's before the gap, the copy reads that stretch of the feed, and crosses only if it changes no shard.

| Not built | Why |
|---|---|
| Refuse whenever the runs part | One plan record, written before the store nodes had started, would cost the whole store |
| Refuse only the shards that the stretch changes | Another shard would keep a lost post under a position that was given out again, and bodies are known by position |
| Refuse where the runs may merely be out of date | They trail the feed, so an election just before the loss would cost a sound store |

**That left a window**: a rollback to within the 400 ms by which the runs trail the feed. A test that lost only the newest ticks got wrong answers at each of three phases.
A copy now keeps the checksum of every tick since the runs' end, 6 bytes each in its checkpoint. The tick after a gap has the log's checksum from before it, so the two can be compared even when that feed is trimmed.
And a copy takes new runs only once it has their checksum itself, since ticks of the old feed may still wait in its reader.

The same test found more. With no forced recovery, a copy that had only been paused went on answering until the new feed had passed its position, since a reader drops earlier ticks. It now stops when it hears a history that is not its own.

The matcher's `RunCheck` asks the log about its newest tick instead. That does not serve here: the log has leapt over that tick.
