# JavaScript's `withdraw(id, null)` had no key

**Found by** a tester of the clients. A proxy held the first try, which then removed a later, confirmed put.

**Cause.** A default parameter applies only to `undefined`, and the gateway reads `null` as absent.

**Fix.** `key ?? randomName()`, as in the other calls. It costs nothing. **Test:** `values.test.js`.
