# S20: a restored authority could not revoke a later token

**Found by** the independent test of the operator's tools. 0.3.0 has it too.

**How it showed.** After the deployment directory was restored, `revoke SERIAL` refused a token that was issued after the backup. Tokens never expire.

**Cause.** The command accepted only the serial numbers in `issued.tsv`.

**Fix.** `--unlisted` accepts others, and the refusal names it. Accepting them by default was rejected: a mistyped number would exit with 0 and leave the token valid.
Revoking by name cannot reach such a token, because a token holds no name.

**Cost.** One option. **Test.** `ClusterInitTest.restoredAuthorityRevokesALaterToken`.
