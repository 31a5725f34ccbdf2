# Three records that store no basket changed what a partition accepts

| Id | Record | Effect | Fix |
|---|---|---|---|
| O134 | The marker of an overwrite, on a date that had no baskets and got none | A backfill with `--to-date` in the future fixed the kind and the id fields of those dates, and tills without ids got 409 there | Such a marker only lets a repeat be skipped. A date that the overwrite has emptied stays closed, because the file may hold its sales under another date. |
| W190 | A staged part that is never committed | An interrupted load with `--change-day-rule` changed the site's rule. The nightly job then inherited it, and would put night sales that it had loaded on a second date. | Only committed batches carry the rule |
| O190 | An adoption | A till's id `1` beside a stored `01` with other items got 409, although no file had been loaded and 0.4.0 accepted it | Only a load makes padding irrelevant |

The first idea for O134 was to write no marker for such dates. A repeat could then not tell an unchanged range from one that was never overwritten without reading every date's batches,
and the commit's own record is on one of the dates anyway.

The refusal of other id fields advised only `--basket-column`. That cannot help when the adoption named a Parquet time as text, so it now names `adopt` too.

**Tests,** in `LoadContractTest`: `overwriteLeavesDatesWithoutBasketsOpenToEveryKind`, `uncommittedPartChangesNoDayRule` and `adoptionKeepsPaddedIdsOfTillsApart`, each seen failing.
The model has the rule of O134.
