# S14: a bad key file blocked revocations

**Found by** the independent test of the operator's tools. 0.3.0 has it too.

**How it showed.** An interrupted rotation left a running coordinator's key file empty. It then ignored a new `revoked.pem`, and all nodes accepted the revoked token.

**Cause.** `Credentials.reloadFiles` threw for the key before it read the list.

**Fix.** It reads and stores the list whatever happens to the key. That costs nothing.

**Test.** `MutualTlsTest.partlyCopiedKeyFileDelaysNoRevocation`.
