# S11: `revoke --keep-newest` revoked the certificate in use

**Found by** the independent test of the operator's tools.

**How it showed.** A node moved to a temporary host and back. `revoke --keep-newest` then cut the running node off, and left the temporary host's key valid.

**Cause.** `cluster init` reused the key that was still in the former host's bundle, which was no longer the newest of its name.

**Fix.** Every process that is new on its host gets a new certificate, also when a site is added again. The old file is deleted before `cluster.json` is written.

**Test.** `ClusterInitTest.processThatReturnsToAHostHasTheNewestCertificate`.
