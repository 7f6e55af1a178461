# Nothing paged when results stopped altogether

**Found by** a model reading the code against its libraries, and shown with a real Prometheus and a frozen router.

**Cause.** Lateness was sampled only when an update was sent, so a stall added no samples. With separate gateways for posts and streams there never was one. Streams that were told to
return later, with status 200, were no refusals to the alert either.

**Fix.** Each gateway exports its own proof of freshness as `nearwatch_cluster_fresh`, and `NearwatchResultsLate` also fires when no gateway has one. A stream that is turned away counts under 429 or 503.

**Test.** "results stand still" in `deploy/alerts-test.yml`. `deploy/check` holds the rules' metrics against a live cluster.

**Cost.** None.

**Certificates.** Nothing warned of their end either. Each node with keys now reports it, and `NearwatchCertificateEnding` fires 30 days before. `deploy/check` runs its cluster with keys for that.
