# L2: `expire --source` removed two nights

**Found** by the independent test of 0.3.0. Each night's export had one name, and the second had a late receipt of the first date. `expire --source`
without `--date` removed both nights.

**Cause.** The check took a source for one load if one run had all of its dates. That was meant to allow a resumed load.

**Fix.** A source with several dates needs `--date` or `--all-dates` whenever its batches come from several runs. A resumed load is two runs too; nothing
tells it from a second night, and the refusal costs one option.

| Other places | State |
|---|---|
| A site that did not list its batches within 5 s was checked after the others had expired theirs. It may hold the only batches of the other load. | Fixed: without either option, every site must reply first |
| Batches without ids had a hash where the others had the run, so each was its own "load" | Fixed: every batch id ends with 64 random bits of its command |
| With several `--source` options, their runs and dates were mixed | Fixed: each is checked by itself |

**Cost.** With a site down, `expire --source` needs `--date`, `--all-dates` or `--site`.

**Tests.** `IngestCommandTest.expiryRefusesTwoLoadsOfWhichOneHasEveryDate`, `expiryWaitsForASiteThatMayHoldAnotherLoad`, and the [model test](../../decisions/loading-model-test.md).
