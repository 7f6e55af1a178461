# A batch that repeats ids hundreds of times gets 503 for its last lines (open)

**Found by** a review of the manual, which says so. Of 2,000 lines that name each id twice, 1,371 were refused in the simulation. Nothing is lost or out of order, and the clients send the rest again.

**Cause.** An engine takes a tick's removes before its posts, so a post and its remove need two ticks. Each repeat thus ends a run, and waits for the log.

These were worked through against the code, and none was built.

| Option | What stands against it |
|---|---|
| Chain the edits in one request, and let the log end a tick at each repeat | One batch makes up to 10,000 ticks. Every router and matcher pays for each, and their windows count ticks, so one caller could take copies out of service |
| Keep a post that is removed in its own tick from the engines, as one that came expired is | An event can have the position of any other post between the two, and would be inexact there. It would serve only lines that are next to each other |
| Store only each id's last line | The others would have no position to answer with, and their keys no row |
| Send the first lines of all ids, and then the second | The batch's positions would not rise |
| Go on past 5 s | Clients give a gateway up after 10 s, and the batch could take minutes |

**Looked at again,** for a cause other than speed. There is none: each run is stored, in order, and waits only for its tick. The 503 is the batch's time limit.

**Test.** `EditorTest.aBatchThatNamesEachIdTwiceIsStoredWhole` is expected to fail.
