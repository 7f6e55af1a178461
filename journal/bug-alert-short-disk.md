# `NearwatchDiskFailing` never fired for a log node below its reserve

**Found by** a model reading the code against its libraries, and shown with a real Prometheus.

**Cause.** In PromQL, `a or b` drops each series of `b` whose labels occur in `a`, and log nodes export `disk_failing` at 0. The rule's test gave its log node no such series, and so passed.

**Fix.** Each side is compared before the `or`, here and in `NearwatchNodeLagging`.

**Test.** The case "a lost group stops trimming, and disks fill" in `deploy/alerts-test.yml` now has both series.

**Cost.** None.
