# L47: `ingest` trusted the listing of a replaced primary

**Found by** the independent test of request histories. The primary was cut off from the other nodes but not from clients, and a spare replaced it. After `expire --source`, a new `ingest` of that
file reported 500 baskets as present and inserted none. `expire` did not find later loads, and loads without ids failed after 100 comparisons. 0.3.0 has it too.

**Cause.** A cut-off copy never hears of the new epoch, and served its log without a time limit. Each command read at the site's first node and wrote at the new primary.
`ifNoneAfter` protects what is sent, but not the decision to send nothing.

**Fix.** A refusal already waited for an exchange with the replica that starts after it. `WriteRequest.ReadBarrier` waits for the same exchange. Without one the reply is 503, after which clients try the next node.

| Read | Now |
|---|---|
| Listings of `ingest`, `expire`, `listBatches`, `getBatch` and `insert_receipts` | `current=true`: a redirect to the primary, and the barrier |
| Both lookups, `clock/confirm`, and the 413 for new items | The barrier |
| The reply to a repeat | Waits for an exchange. Its record is committed, but a restore may have dropped it. |
| Listings without `current`, `readLog` and `read_log` | Unchanged: either copy serves them |
| `backup` | Unchanged: it asks all nodes, and warns unless they confirm its log |

**Failed attempt.** With only current listings, a site without its replica no longer revealed that a file is loaded again with another `--site`, so the file counted twice.
`ingest` now first takes a plain listing of each site that it does not wait for. If no current one follows, that listing takes part in the comparison, but the site is planned only from a current one.

**Not chosen.** A lease: it would need bounded clock drift, and would delay each replacement.

**Cost.** One exchange for each such read or repeat, and a second listing of each site that `ingest` does not wait for; not timed. A site that accepts no writes now counts as down:
a repeat that would insert nothing fails there, so does `expire --source` without `--site`, and the refusals of its lookups come [late](../../../docs/known-issues.md).

**What remains.** Two replaced machines that still replicate to each other confirm each other, for reads as for writes.

**Tests.** `OutdatedListingTest.commandsIgnoreTheListingOfAReplacedPrimary`, `SiteRoutesTest.primaryWithoutItsReplicaServesOnlyPlainListings` and `replicaRedirectsCurrentListings`,
`ReplicationTest.isolatedPrimaryDoesNotAcknowledgeARepeat`, and `test_lookup.py`. Against the failed attempt: `siteWithoutItsReplicaStillRevealsALoadToAnotherSite`.
