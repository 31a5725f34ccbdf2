# S15: `revoke --keep-newest` ignored a serial number

**Found by** the independent test of the operator's tools. 0.3.0 has it too.

**How it showed.** The command exited with 0, and every node still accepted the token with that serial number.

**Cause.** It kept the last match of each argument, and a serial number has one match.

**Fix.** The option applies only to names. A given serial number is always revoked, also the newest of its name.

**Test.** `ClusterInitTest.keepNewestRevokesAGivenSerialNumber`.
