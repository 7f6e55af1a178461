# A stopping gateway closed connections with requests in them

**How it showed.** On starved cores, `RollingRestartIT` had two writes whose connections were closed with no answer. That run's node logs are gone, so this is the cause that fits, not one that was seen there.

**Cause.** At a stop, and after a [long pause](bug-thawed-gateway-stores-again.md), a gateway closed each idle connection at once. A request may be on its way then, or lie unread in the socket. It also closed one just after an answer
that had promised to keep it alive. The sender cannot tell any of these from a lost answer.

**Fix.** The port closes first, since a refused connection is safe to try elsewhere. Each open connection's next answer is its last, and says so. One that brings no request is closed after a second.

**Cost.** A gateway with an idle connection takes a second longer to stop.

**Test.** `StoppingTest` holds the event loops while a request arrives. Both cases failed first.

## A stream that ended with no fault

That was one stream in the run that found the [missed remove](bug-sieve-misses-a-remove.md). It ended cleanly and alone, which rules out a stop, a pause, a cut-off and a start-over. What is left is a refusal. The likely one
is that a result did not follow from the last, as happens when a gateway turns to a copy that differs. It was not reproduced. The simulation took any refusal in its stride, and now fails a seed for that one.
