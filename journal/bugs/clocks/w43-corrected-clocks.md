# W43 and W45: a clock that was wrong at the start misdated batches after its correction

**Found by** the independent test of the fix of [L13](l13-clocks.md).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| W43 | Without a window, a primary that had started 10 days off dated batches so after its correction | Its first reading served as a floor and outvoted two clocks, although nothing had confirmed it, and no check ran without a window | An unconfirmed reading decides nothing. Without a window, the reading follows the clock while the coordinator's agrees. |
| W45 | Both copies had started 300 days ahead. With all clocks right, batches were dated 300 days ahead. This came with L13's floor. | The replica's clock confirmed the reading although the coordinator's contradicted it | Only a coordinator or an administrator confirms a first reading; the replica only keeps it confirmed |

**Two wrong versions of W45's fix.** Needing the coordinator for every reading let a wrong coordinator revoke a good one, which an existing test caught. Accepting the replica
while no coordinator was known failed the next independent test (`primary_restart_confirms_wrong_site_clocks`): one restart without a coordinator confirmed the wrong clocks for good.

**Not chosen.** Letting two agreeing clocks confirm a floor without a window: it would have repeated W45 there, where `clock/confirm` does not exist.

**Cost.** Without a window and a coordinator, two clocks that are set back together now misdate a batch. Nothing expires there by its date.

**Tests.** `AutomaticWindowTest.clockThatWasWrongAtTheStartMisdatesNoBatchWithoutAWindow`, `correctionOfBothCopiesClocksMisdatesNoBatch` and `copiesThatAgreeWithoutACoordinatorConfirmNoReading`.
The case `clock` of `SpareTest.damagedStateFileDoesNotCostTheOnlyCopy` had no coordinator, and so no longer had a file to corrupt. Its setup now sends a coordinator's time; its assertions are unchanged, and an independent reading found it as strict.
