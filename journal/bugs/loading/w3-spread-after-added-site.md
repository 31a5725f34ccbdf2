# W3: `--spread` counted again after a site was added

**Found** by the independent test of 0.3.0: 510 baskets for 301.

**Cause.** A receipt went to the site with the index `hash mod siteCount`, and only that site was asked whether it had it.

| Option (only the last was built) | Outcome |
|---|---|
| Rendezvous hashing | Still moves a share of the receipts, and all that earlier releases loaded |
| Store the list of sites in the batch id | Earlier batches lack it, and 600 names do not fit |
| **Ask the sites where each receipt is** | Independent of the routing, the membership and the release |

**Fix.** The lookup goes to each site that has spread receipts of the date. A receipt that is found is sent there again, so that the site skips, refuses or
replaces it. Only new receipts follow the hash. Baskets without ids are found by the hashes of their batches; the search for them assumed today's block size, and now also uses the stored one.

**Cost.** A spread input that meets earlier spread receipts of its dates is sent to every such site once more, unless it equals its own source. That grows with the number of sites; `--spread` is for trials.

**Tests.** `IngestCommandTest.spreadReceiptsStayAtTheirSiteAfterASiteIsAdded`, and the [model test](../../decisions/loading-model-test.md).
