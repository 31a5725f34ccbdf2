# O36: a short pause of a site hid an administrator's saved result

Found by the independent test of the query API (`save_during_outage_stays_hidden`), as a regression of S5.

**Cause.** The check of a saved scope gave up on a site after the slow-site delay, stored "unknown" as "refused", and was never repeated.

**Fix.** The save waits up to 10 s for the dates of a site that is not unreachable. A repeated save of a hidden result checks it again while its source is
retained, when it could also be saved under another name. A later check, or one at an analyst's read, was rejected: the baskets of the cut expire, so it would judge other data.

**Cost.** A dated result that is saved while a site with unknown dates is unreachable stays hidden until it is saved again; after the retention time, that needs a new query.

**Tests.** `ScopeDisclosureTest.saveWaitsForTheDatesOfASlowSite` and `repeatedSaveChecksTheScopeOfAHiddenResultAgain`.

The check first used only the baskets at the save, which was [S13](../security/s13-scope-at-the-cut.md).

## The timeout of rules

Rules of a result with `include` waited for a slow site for 300 s for each chunk of subsets, whatever `--timeout-seconds` said. The download now takes `timeoutMs` for all
chunks together, and the command passes its own. A save keeps the default. Heartbeats do not fit into CSV or Parquet; the Java client checks a silent
server's health on a second connection instead. Test: `ResultLabelsTest.rulesWaitForSitesNoLongerThanTheirTimeout`.
