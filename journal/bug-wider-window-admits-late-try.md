# A widened retry window let a forgotten write in again

**Found by** a tester who raised `retry_window_positions` by restarts in turn, while a proxy held a dated try.

**How it showed.** The try got 412 before the restarts, and 201 after them. A withdrawn post was back.

**Cause.** Gateways judged a date by the window that the leader was set to. A wider window brings back no key.

**Fix.** A leader also announces the last position whose key it has forgotten, and a gateway takes the window to reach no
further back. Announcing the length that is remembered was the other option. But a leader announces only once to each
link, so the window would have stayed narrow until the next election.

**Cost.** One number in `feed-write` 8. While the gateway or the leader is of 0.4.0, the old rule holds.

**Test.** `LateWritesTest.aWiderWindowAdmitsNoTryThatTheNarrowOneForgot`.
