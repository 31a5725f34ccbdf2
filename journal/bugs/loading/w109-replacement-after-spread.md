# W109: after `--spread`, the advised replacement counted the other sites' baskets twice

**Found by** the test of the fixes of L47 and W91. 0.3.0 has it too.

**How it showed.** A file was loaded with `--spread`, and then with `--site north`. The refusal advised `--replace-dates`, which gave 885 baskets for 600 receipts.

**Cause.** A replacement listed only its own sites, and ignored the batches that it replaces. Every conflict advised it, also where it leaves the source at other sites, or where `--spread` excludes it.

**Fix.** Those conflicts advise only the expiry or a new source. A replacement, also with `--batch-id`, has two more checks:

- It removes a site's part of a spread load only if every site of the cluster replaces that date. That needs no other site's reply, covers renamed and edited files, and is repeated after a concurrent load.
- It lists the other sites during its own lookups, for at most 5 s. It is refused if they keep its spread source, or the same baskets where receipts do not identify them.

| Not chosen | Reason |
|---|---|
| Refusing the same source at another site | Every store may use the same path |
| Waiting for every site | One that is down would stop all nightly replacements |
| Expiring the other sites' batches | They may hold other stores' baskets, and sites share no sequence |

**Cost.** Two listings of every other site, and up to 5 s while one is down. An unrelated spread load of the same date must be expired first, unless the replacement has a new `--source`.

**What remains.** Receipts with ids count at each `--site` that they are sent to, because the site is part of their identity. Without ids, another site's copy is missed while both of its copies are down,
if it is a part or edited (W7), or if the command has both a token and `--site`, which lists no other site.

**Tests.** In `OutdatedListingTest`: `replacementIsRefusedIfAnotherSiteKeepsItsBaskets`, `refusalOfOtherRoutingAdvisesNoReplacement`, `sitesReplaceTheirDatesWithOneFileName`,
`siteWithoutItsReplicaStillRevealsAReplacementAtAnotherSite` and `loadIsRefusedIfACopyOvertakesIt`. Against regressions: `replacementAtEverySiteReplacesASpreadLoad`.
Expected to fail: `loadWithASiteTokenIsRefusedIfAnotherSiteKeepsItsBaskets`. No fix was tried: a site's token must neither reach other sites nor list their batches.
