# A restore on loopback dropped every setting

**Found by** a tester of the operator's tools.

**How it showed.** After the manual's `restore` and `up`, new posts never expired, and `erase_seconds` was back at four days. Nothing said so.

**Cause.** Settings live in the cluster file, which a backup did not hold, and which on loopback the user has never seen.

**Fix.** A backup has `files/settings.json`, with the settings and origins, under the manifest's checksums. No node is given it, so 0.4.0 restores such a backup as before. On loopback, `restore` plans by it, since
`copies` and the lifetime shape the restored plan, and leaves it for the first `up`. With a cluster file, `restore` names each setting that differs. For an older backup it says to give them again.

**What lost.** To let `restore` write `description.json`. That fixes the port and every count, so `up --port` or `--gateways 1` would then be refused.

**Tests.** `ClusterFileTest.aRestoredFolderKeepsTheSettingsThatNoOptionChanges`, and `BackupWithStoreIT`.

**Cost.** One small file.
