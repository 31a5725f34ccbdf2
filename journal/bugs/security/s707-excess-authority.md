# S707 to S710, O723, O724: excess authority, and two files that stop too much

**Found by** the review of the project's own documents, which admit each of them. All are open, and no fix was tried.

| Id | Bug | A fix needs | Test |
|---|---|---|---|
| S707 | `retained reinsert`, `retained purge` and `clock/confirm` send a site an administrator token | A role for one site, which changes the tokens | `DeploymentKnownBugsTest.tokenOfOneSiteSufficesForItsRetainedBatches` |
| S708 | A browser that imports `ca.pem` trusts it for every host name | Name constraints, and a way to add hosts later | `ClusterInitTest.knownBugAuthorityIsValidOnlyForTheHostsOfTheCluster` |
| S709 | Retiring a site or replacing a host revokes nothing | The authority's key in those commands, and a served list | `DeploymentKnownBugsTest.retirementRevokesTheCredentialsOfTheSite` |
| S710 | `expire` with an ingestion token purges retained batches | The token's role in the planning of an expiry | `DeploymentKnownBugsTest.ingestionTokenPurgesNoRetainedBatch` |
| O723 | A node with a truncated `revoked.pem` does not start | A way to fetch the list before any peer is trusted | `ClusterInitTest.knownBugNodeStartsWithATruncatedRevocationList` |
| O724 | A saved result without an intact file fails the coordinators' backup | A manifest that marks a backup as incomplete | `LostDocumentBackupTest` |
