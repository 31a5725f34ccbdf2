# L21: declaring a copy lost discarded the records of a stopped spare

**Found by** the independent test of the operator's tools, from a lead in the list of known bugs.

**How it showed.** After a power cut, the primary was lost, the replica had an old disk, and the spare was still off. `replace-node` succeeded. The spare then archived
400 acknowledged baskets, and an exact answer had 100 of 500.

**Cause.** The survivor was compared only with the spares that had reported. A silent spare counted as empty, although the declaration lets it abandon its log.

**Fix.** Every spare must run and have read its log. A last report does not suffice, because a spare goes on copying without a coordinator. A spare that is lost too is
first removed with `replace-node SITE SPARE`, which states that loss. `restore-site`, the only other command that abandons a log, already waited for the spares.

**Cost.** One more command when two of three machines are lost. **Test.** `NodeMoveTest.copyIsNotDeclaredLostUntilTheSpareHasReportedOrIsRemoved`.
