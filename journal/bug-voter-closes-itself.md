# A joining log node closed itself just after it had voted

**How it showed.** `NewcomersTest` failed once, with a peer that was `CLOSING`.

**Cause.** A peer that has not been told of its joining may be needed for a majority, so a request for its vote woke it. It stayed awake. At the next silence it stood for election, and Ratis 3.3.0 shuts down a candidate that is
not in its own configuration (`LeaderElection`, `NOT_IN_CONF`). In the test the played leader had hung up, so it could stand between the waking and the vote. In a cluster it would 300 ms after a split vote, and be missing from the next round until its node had restarted it.

**Fix.** Such a peer runs only for the vote, under the division's monitor, and then goes back to `STARTING` with no timer. To refresh its timer instead would have left a race with Ratis's own.

**Test.** `NewcomersTest.aPeerVotesThoughNoLeaderHasToldItThatItHasJoined` now also checks that it cannot stand, that it refuses a rival in the same term, and that it votes in the next.
