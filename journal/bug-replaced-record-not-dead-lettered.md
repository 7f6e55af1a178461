# A bad Kafka record that a later one replaced was not reported

**Found by** the tester who recorded clients under faults: 788 dead letters for 1,020 bad records. The live posts were right.

**Cause.** The sink writes only an id's last good record of a poll, so that a repeated poll changes nothing. It never looked
at the ones before.

**First fix.** Those records are now mapped, without being sent, and reported if that fails: broken JSON, a value that is
no object, a text that is none.

**That left** a record that only a gateway would refuse, such as one with a latitude of 91. Sending the earlier records
would show each old version again whenever a poll is repeated, with false alerts. A copy of the gateway's rules in the sink
would drift from them.

**Fix.** A batch line with the op `check` is parsed as a put and not stored, and the sink sends the replaced records so. It is an
op, and not a query parameter or a fence that never holds: a proxy can drop the one, and the other is ignored before a finalize.
Either would store the old versions. A gateway of 0.4.0 refuses the op, and the record then goes unjudged, as in that release.

**Tests.** `NearwatchSinkTaskTest.aRecordThatIsNoPostIsReportedEvenIfALaterOneReplacesIt` and the next two. `KafkaSinkIT` now demands
every bad record in the dead letters. **Cost.** A poll that repeats an id takes one more call for each 128 KiB of replaced
records, which no log node sees; not measured.

**A tester of the fix** found the same for a record that a tombstone overtakes while the store is full. Those are now checked too (`aBadRecordThatATombstoneHasOvertakenIsStillReported`).
