# A bad Kafka record that a later one replaced was not reported

**Found by** the tester who recorded clients under faults: 788 dead letters for 1,020 bad records. The live posts were right.

**Cause.** The sink writes only an id's last good record of a poll, so that a repeated poll changes nothing. It never looked
at the ones before.

**Fix, in part.** Those records are now mapped, without being sent, and reported if that fails: broken JSON, a value that is
no object, a text that is none.

**Still open.** A record that only a gateway would refuse, such as one with a latitude of 91. Sending the earlier records
would show each old version again whenever a poll is repeated, with false alerts. A copy of the gateway's rules in the sink
would drift from them. A sound fix needs a call that checks a post without storing it, which was not built.

**Tests.** `NearwatchSinkTaskTest.aRecordThatIsNoPostIsReportedEvenIfALaterOneReplacesIt` failed before. The case beside it
is expected to fail. The tester's run was not repeated. **Cost.** Replaced records are parsed; not measured.
