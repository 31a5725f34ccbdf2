# O29: a repeated `replace-node` removed the spare of a busy site

**Found by** the independent test of the operator's tools, in the fix of [O16](o16-replace-node.md).

**How it showed.** Under writes and queries, about one in five repeats for a stopped, already replaced node removed it from the spares. The site's next failure stopped its writes.

**Cause.** A repeat removes the node only if the site waits for it, as before a restore. The test for that compared the copies' heartbeats with the highest known position, which
replies raise earlier. Two healthy copies then seemed to lack records.

**Fix.** The site waits only if no copy serves. The other comparisons with that position in `SiteObservation` refuse or keep the lower position when a heartbeat lags.

**Cost.** None. **Test.** `NodeMoveTest.repeatedReplacementUnderLoadKeepsTheFormerCopy`.
