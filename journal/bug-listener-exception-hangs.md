# A checked exception ended a Java stream, and `done()` never said so

**Found by** a tester of the clients, who threw an `IOException` from a listener, as Kotlin can.

**Cause.** `EventReader` caught only what Java lets a listener throw, so its thread died.

**Fix.** It catches `Throwable`, and an `Error` of its own fails `done()` too. No cost. **Test:** `NearwatchTest.whateverAListenerThrowsFailsItsWatch`.

Two leads from reading the same code:

- `Changes` did not report a new run at an unchanged position, though JavaScript did. It does now (`ChangesTest`).
- `fromNow()` begins when a gateway answers, which is 10 s late if the first hangs. That has [its own entry](bug-changes-from-now-start-late.md).
