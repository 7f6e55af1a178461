# A scrape target's `node` label silenced the alerts about nodes

**Found by** a tester, from the rules.

**Cause.** Prometheus renames a metric's label to `exported_node` if the target has one called `node`. `max by (node)` then takes the maximum over all of Nearwatch's nodes, which is 1 while any is up.

**Fix.** The manual's scrape has `honor_labels`, and `NearwatchLabelsReplaced` fires where it is missing. Renaming the label would have broken every dashboard.

**Test.** A case in `alerts-test.yml`, in which `NearwatchNodeDown` stays quiet for a node that is down, and the new alert fires.

The same reading found that the systemd unit did not wait for the clock to be set. It is now ordered after `time-sync.target`, which `systemd-analyze` accepts; no machine was booted with it.
