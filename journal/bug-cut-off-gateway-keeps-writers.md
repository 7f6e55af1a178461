# Writers never left a gateway that was cut off from the log

**Found by** a model testing the clients. Half of all clients and commands failed after their whole patience, while the other gateway stored posts.

**Cause.** Such a gateway answers a batch with 200 and a 503 in each line, and the clients moved only on the status of the whole answer.

**Fix.** The queue of writes makes each try itself, and turns to the next gateway on any passing failure, of the batch or of a line. The commands use the Java client.

**Test.** `WritesTest.aLineThatOneGatewayRefusesGoesToTheOther`, and its twin in `writes.test.js`.

**Cost.** None known. A proxy that fails over on 5xx still sees a 200.
