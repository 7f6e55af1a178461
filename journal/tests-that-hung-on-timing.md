# Tests that hung on a seed's timing

The changes to the log, the door and rebuilds shifted every seeded run. One whole run of the suite then failed 7 of 150 jobs. Two were [a delay of the product](bug-rebuilt-read-waits-for-wake.md), one was four class names that were taken,
and one was half a metric's name in the manual. These three tests were wrong. A reviewer who had not written the changes read each, and found it as strict as before.

| Test | What it relied on | Now |
|---|---|---|
| `SharedHostTest` | That the model's draw makes the first node the leader | It restarts other winners, and checks who leads just before the kill |
| `LostPlanTest` | That results had come when a wait for position 0 ended | It waits for the plan's position too |
| `ReachTest` | That a link was open when the one recorded message with a record came. A replay drifts, and refuses some answers, in the old build too | It leaves out the messages that are refused unchanged. It does not bound how many |

The simulation's model was loosened, too. A rebuilt group's second holder may put all its results to sleep again, and a resume across that may repeat a result, as across any rebuild. `RevisedAlertsTest` showed that with seed 2.
The model allows it only in a group that a rebuild made, but there at any later time.
