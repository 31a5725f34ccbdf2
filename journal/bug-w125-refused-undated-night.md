# W125: a refused undated load inserted its new ids

**Found by** the independent test of the clients. No release has it.

**How it showed.** Two nights with restarting ids were loaded without dates on one day. The second was refused, but its 40 ids above the first night's highest were inserted. The advised `--date` then counted them twice.

**Cause.** Receipts that the lookup has found get a batch with their stored date, and the others an undated one. The site's conflict rejected only the first.
[L49](bug-l49-advised-date-lost-previous-night.md) had corrected this only for dated input.

**Fix.** Without `--replace`, `ingest` refuses such a plan before it sends anything. That also covers `--spread`. Python puts both kinds into one batch, and was not affected.

**Not chosen.** One undated batch for both kinds: if it arrived just after midnight, the known receipts would count twice.

**Cost.** The message does not name the first id.

**Test.** `ArrivalDateTest.conflictOfTwoUndatedNightsOnOneDayInsertsNothing`.
