# A backup that lacks a post cannot be given a store

**Found by** a tester of the store.

**How it showed.** With no store, one post was damaged on both matchers. The backup restores as it is, but a restore that adds a store ends with "the backup of group 6 lacks the write at position 32".

**Cause.** Making a store demands every body. A backup that is taken after giving that group up is whole, but the message does not say so.

**Fix.** A restore [leaves such records out](bug-restore-waits-for-lost-record.md), and names them.

**Test.** `StoreFoundingIT.writesThatTheBackupLacksAreLeftOutAndChangeNoOtherResult`.
