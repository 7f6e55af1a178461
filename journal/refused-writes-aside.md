# Which refused writes lose their place

A client keeps the order of its writes, so that a post after a subscribe is matched. But a write that the cluster will refuse for minutes must not hold up the rest.

**Decision.** The gateway says `"singly": true` in the problem of a subscribe that a full cluster or a lost group refuses. Such a line moves to a second queue at once. Any other
stays at the head, and its next batch is filled up with newer writes. Once a later line is stored, the order is gone anyway, so it moves too. A failure of the whole batch moves nothing.

| option | why not |
|---|---|
| Move every line with a passing error | each change of leader would reorder writes |
| Go by the status, as at first | a whole batch of 503s looked like an outage, and [a busy gateway's 429s](bug-long-batch-reordered.md) like single refusals |
| Read the error's text | ties the clients to its wording |
| One sender for both queues | a refused line's try on a paused gateway would stop the others for 10 s |

None of these was measured.
