# The manual's connector applied aborted transactions, and merged binary keys

**Found by** a tester of the sink, with the connector as typed.

**How it showed.** An aborted price, withdrawal and listing all took effect. With keys from `LongSerializer`, 485 of 999 listings were missing, with no dead letter.

**Causes.** A sink's consumer reads uncommitted records by default. `StringConverter` makes U+FFFD of each byte that is not UTF-8, so the keys 128 to 255 were one id.

**Fix.** A connector cannot set its consumer's isolation, and a record does not show that it was aborted. So a task does not start without `read_committed`. Changing only the manual would have left every existing connector wrong. `nearwatch.check.isolation` is for workers that forbid overrides. Automatic commits, skipping to the latest offset, and tolerating errors that nothing records are refused too.

A key with NUL or U+FFFD is a dead letter that names `key.converter`. Values had the same silent damage, but U+FFFD can be honest text there, so the manual now reads them as bytes, which the sink decodes strictly.

**Cost.** Every connector needs one more line when it is upgraded.

**Tests.** `KafkaSinkIT`, `NearwatchSinkTaskTest` and `PostMappingTest`.
