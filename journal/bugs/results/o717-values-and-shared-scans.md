# O717 to O720: values that were refused, a shared scan's refusal, and a clipped column

**Found by** the independent tests of the analyses and of the console, and by the review of their leads.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| O717 | A saved answer could not gain `values` under its own name | Only `RESULT_EXPIRED` led back to the retained answer | The retained answer computes the missing measures, which are added to the stored ones. The rows, the id and the view's matches stay. | `ValuesTest.savedResultGainsValuesFromItsRetainedSource` |
| O718 | A query with `values` and `allowLag: unreachable` failed with `SITE_UNREACHABLE` | An exact answer required every site's values | With that field it has partial values | `ValuesTest.absentSiteIsNamedAndRenamesTheColumns` |
| O719 | Rules of a current result got 410 while another client asked at an erased cut | A shared scan runs at its first lookup's position, and passed its refusal to all | The others then scan at their own positions. Sharing only equal positions would cost a scan for each write. | `TierLifecycleTest.sharedScanAtAReclaimedPositionRefusesOnlyItsOwnLookup` |
| O720 | At 1280 px, the edge of a table of rules with values and the adjusted lift cut 0.994 to "0" | The table is wider than its scrolled area | A table of nine columns is denser, and a column that an edge cuts shows no numbers until it is scrolled into view | `measures.test.js` |

**O717's failed fix** saved the retained answer again if a measure was missing. The independent test of that fix showed two worse faults: the view was matched against the current catalog
instead of its stored matches, and a change to another measure deleted the stored values. The second fix adds the measure to the stored result, which copies its rows once.
The older fallback for missing subsets had both faults too, and now keeps the matches and the measures; that path has no test of them.

**Cost.** After such a refusal, each waiting lookup scans by itself.

The tests of the fixed bugs were seen to fail without their fixes.
A first test of O720 passed: the table fits with short items, small amounts and no selected rule.
