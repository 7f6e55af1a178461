# Which refused writes lose their place

A client keeps the order of its writes, so that a post after a subscribe is matched. But a write that the cluster will refuse for minutes must not hold up the rest.

**Decision.** A line with 429 was not stored and moves to a second queue at once. A line with 503 may be a subscribe into a lost group, or may have met a change of
leader, and the status does not tell which. It stays at the head, and its next batch is filled up with newer writes. Once a later line is stored, the log works and the
order is gone anyway, so it moves too. A failure of the whole batch moves nothing.

| option | why not |
|---|---|
| Move every line with a passing error | each change of leader would reorder writes |
| Read the error's text | ties the clients to its wording |
| One sender for both queues | a refused line's try on a paused gateway would stop the others for 10 s |

None of these was measured. A member in the problem document that says "not stored" would settle the case that is left, a whole batch of 503s.
