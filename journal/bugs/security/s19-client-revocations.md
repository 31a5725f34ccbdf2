# S19: clients sent their token to a revoked server

**Found by** the independent test of the operator's tools. 0.3.0 has it too.

**How it showed.** A process kept a coordinator's revoked key. The sites refused it, but `status --cluster deployment` sent it the administrator token and printed its reply.

**Cause.** The Java and Python clients read `ca.pem` and no revocation list.

**Fix.** Both read the `revoked.pem` beside it, if there is one. A revoked server counts as unavailable: treating it like an unknown authority, which ends the request, would let one revoked coordinator hide the other two.
Java shares the nodes' checker. Python reads the lists with the `cryptography` package.

**Faults of the first version**, from its independent test. Python used OpenSSL's check, which reads one of two merged lists, and refuses every server beside a list of another authority.
And each revocation rewrote the list with mode 0600, which stopped a loader of another user; the list and `ca.pem` are now readable for all.

**Limits.** A client knows only the list that it was given at its start, and a browser none.

**Cost.** One more file is read, and Python has one more dependency. **Tests.** `ClusterInitTest.clientSkipsACoordinatorWithARevokedCertificate` and `test_revocation.py`.
