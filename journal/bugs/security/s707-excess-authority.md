# S707 to S710, S1201, O723, O724: excess authority, and two files that stop too much

**Found by** the review of the project's own documents, which admit each of them.

| Id | Bug | State | Test |
|---|---|---|---|
| S707 | `retained reinsert`, `retained purge` and `clock/confirm` sent a site an administrator token | Fixed | `SiteAuthorityTest`, `SiteTokenTest`, `test_site_tokens.py` |
| S708 | A browser that imported `ca.pem` trusted it for every host name | Fixed | `DeploymentAccessTest.browserAuthorityIsValidOnlyForTheHostsOfTheCoordinators` |
| S709 | Retiring a site or replacing a host revoked nothing | Fixed | `DeploymentAccessTest.siteThatLeavesTheHostListLosesItsCertificatesAndItsToken`, `formerHostOfANodeLosesEveryCertificate` |
| S710 | `expire` with an ingestion token purged retained batches | Fixed | `SiteAuthorityTest.ingestionTokenPurgesNoRetainedBatch` |
| O723 | A node with a truncated `revoked.pem` did not start | Fixed | `DeploymentAccessTest.nodeStartsWithItsLastListAfterATruncatedCopy` |
| S1201 | A running client keeps the revocation list of its start | Open | `ClusterInitTest.knownBugRunningClientSkipsACoordinatorThatIsRevokedLater` |
| O724 | A saved result without an intact file fails the coordinators' backup | Open; it needs a manifest that marks a backup as incomplete | `LostDocumentBackupTest` |

**S707.** The clients sent their one token everywhere. So did `erase`, `expire`, `ingest`, `replay`'s scrapes and Python's health checks, and one site's token went to all sites without `--site`.
They now [exchange it](../../decisions/site-tokens.md). *Cost:* an administrator's request to a site needs a running coordinator.

**S710.** The expiry did not know the token's role. With an ingestion token it now keeps a retained batch before the window, and says so: a refusal would stop tills that expire their own old batches.
Inside the window it is refused, because the next write to that date would reinsert what the reply had called expired. *Cost:* a kept batch counts again if an administrator widens the window and reinserts it.

**S709.** `cluster init`, the update in each procedure, revokes what leaves the host list, and the bundles carry the list to the nodes. `retire-site` and `replace-node` do not revoke: they run without the authority's key,
a retired site must still hear of its retirement, and `add-site` undoes one. A revocation is permanent, so a mistyped host list would have cut a site off even after its correction; the authority therefore drops its automatic entries when their holder returns.
*Cost:* a site that returns needs its new bundles and token, and a former host with the only copy of a write must first return to the list.
*Limit:* a new machine under the same host name is no change of the list, so that procedure has `renew-certificate` and `revoke`. So has a packed process that only loses a site, whose other sites a revocation would stop until its bundle arrives.

**S708.** `browser-ca.pem` has the authority's name and key, with name constraints for the coordinators' hosts. Constraints in `ca.pem` itself would need a new file on every client for each added host, and existing clusters would lack them.
Without a permitted name of each type, a cluster of host names would still be valid for every address, so `invalid` and `0.0.0.0` are always listed. The JDK and OpenSSL were seen to enforce them; no browser was run.

**O723.** A node stores each list that it has loaded, in a file that no operator copies, and starts with that one if `revoked.pem` is malformed. At its first start it still refuses the file:
it cannot tell a valid peer from a revoked one that offers an older signed list.

**Why S1201 is open.** Reading the file at each handshake would not suffice, since open connections and resumed sessions skip the check, and the list would still have to reach each client. It was not built.

The former expected-to-fail tests showed each bug. The tests of S707, S709, S710 and O723 were also seen to fail with their fixes disabled.
