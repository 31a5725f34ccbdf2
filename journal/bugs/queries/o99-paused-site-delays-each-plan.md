# O99: a paused copy of another site delayed each plan of `ingest` by 5 s

**Found by** the test of the fix of [L47](../membership/l47-replaced-primary-lists.md), which caused it. No release has it.

**How it showed.** A load that three tills made plan four times took 24.4 s instead of 7.1 s while another site's primary was paused.

**Cause.** A site that served a plain listing did not count as late, so each plan waited for its current one. The listings that receipts need after a spread load ignored late sites altogether.

**Fix.** In both places, a site without a current listing is late, and later plans ask it only if they load it. The first plan has compared its plain listing.

**Not chosen.** A plain listing for each plan: it may wait for the paused copy too.

**Cost.** As before L47, later plans do not see what such a site receives during the command.

**Test.** `OutdatedListingTest.onlyTheFirstPlanWaitsForASiteWithoutACurrentListing`.
