# The live page claimed what had not happened, and lost subscriptions

**Found by** a model testing the page in Chromium.

| what showed | cause | fix |
|---|---|---|
| Stop showed success when the unsubscribe had failed, and forgot the id | The list was cleared first, and the failure only logged | The list stays until the cluster has ended the subscription. A replaced id is stored until then too, and tried again at the next visit |
| One failed `GET /demo` hid a living subscription, and the next Watch overwrote its id | The exception ended the page's script before it resumed | The failure is caught, and Watch ends the stored id as well as the shown one |
| A tab said "reconnecting" for as long as a new, empty cluster was behind its position | The stream waits for its position, and no read was made meanwhile | Reads go on while it reconnects. A 404 starts the watch afresh, and the stream then says that the id is unknown |
| A post was cut after three lines with no sign | `overflow: hidden` | An ellipsis |
| With storage blocked, Watch did nothing | `localStorage` throws | `Stored` keeps things for the visit |
| With the cluster down it was silent for 60 s | The client retries for a minute | It says so after 2 s |
| Errors stayed after they had stopped being true | Only the next Watch cleared them | An edit clears them, and a failed call is worded as a past event |
| A pin of 0.0000001 was rewritten as `1e-7`, and refused | JavaScript's spelling of small numbers | Fixed decimals |

A 404 from a read does not itself make the page forget the id, since a proxy can give one too. Only the stream's `end` does.

**Test.** `page-faults.test.js`, in Chromium on real clusters.

**Cost.** Half a minute of CI.
