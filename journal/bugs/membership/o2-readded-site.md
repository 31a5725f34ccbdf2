# O2: a retired site could not be added again

**Found by** the independent test of 0.3.0.

**How it showed.** In a local cluster the site got other ports than its stored assignment, so its nodes took no role; a packed one got other process ids, and
was refused. In a deployment it got its revoked certificates back. Exact answers then waited for it.

**Cause.** Removing a site from `cluster.json` forgot its ids, ports and directories. `cluster init` kept any credential file that existed.

**Fix.** `former-sites.json` keeps the removed entries, for local clusters and deployments, and reserves their ports. It is a file of its own, so the format of
`cluster.json`, which clients read, is unchanged. A local `add-site` also takes the ports of the coordinator's reply, which covers unpacked sites that 0.3.0 retired. It
restarts a shared process that answers 404 for the site.

`cluster init` issues new certificates for a process that returns, also to a former host (bug-s11-keep-newest-after-return.md), and replaces the revoked ingestion token of a site that returns. Replacing every revoked credential was
rejected: a run for another site would then give a compromised host a valid key again. The old files are deleted before `cluster.json` is written, so a repeat after an interrupt completes the work.

**Not covered.** For a packed local site that 0.3.0 retired, nothing has the process ids but the error of `add-site`. Put its entry back into `cluster.json` first.

**Tests.** `ClusterInitTest`: `siteThatIsAddedAgainGetsItsFormerProcesses`, `onlyASiteThatIsAddedAgainGetsNewCredentialsForRevokedOnes`. `MembershipCommandsTest`:
`packedSiteIsAddedAgainAfterARestartWithoutIt`, `concurrentAndRepeatedCommandsKeepTheFileAndTheProcessesComplete`. The first version of the credentials test passed without the fix,
because it read the returning bundle's outdated revocation list.
