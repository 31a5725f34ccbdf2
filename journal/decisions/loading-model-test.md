# A model test of loading

**Problem.** Each fix of `ingest` in 0.3.0 had a test of its own case, and the neighbouring cases lost data: two files instead of one, one late receipt, an expired correction.

**Design.** `LoadingModelTest` runs 40 seeded steps as separate processes on a real cluster. Each basket has an item of its own, so one exact query shows every lost or
doubled basket. The model is a set of baskets, each with the load that brought it; it knows nothing of batches or hashes.

| Steps | Variants |
|---|---|
| `ingest` with ids | One to three overlapping files; dated, undated or spread; new or reused names; `--replace` and `--replace-dates` with corrected receipts |
| `ingest` without ids | One or two files; new, repeated, renamed, appended, shuffled or edited; `--additional` and `--replace-dates` |
| Either | Killed and repeated, or run twice at once |
| `expire --force` | By source, with `--date` or `--all-dates`, and by batch ids |
| The cluster | An added site; restarts in a time zone with another date |

A refusal is accepted only for input without ids whose site and date have other baskets or a part of its own, and for the expiry of a source that several runs wrote. It must change
nothing. A corrected basket may stay outside the window only if the output counts it as skipped.

It does not generate conflicting receipts without `--replace`, expiries without `--force`, or files below 100 baskets without ids. Their outcomes depend on batch boundaries, and `FileIngesterTest` covers them.

**Against 0.3.0** (`-Dloading.launcher=PATH`). With the default mix, L1 came first in nearly every seed and hid the others, so two properties narrow the commands.

| Properties | Seeds | First failure |
|---|---|---|
| None | 1 to 9 | [L1](../bugs/loading/l1-replace-dates-files.md) in eight, at steps 0 to 19; [W4](../bugs/loading/w4-undated-receipts.md) in seed 5 |
| `-Dloading.kind=DATED -Dloading.maxFiles=1` | 1 to 3 | [L2](../bugs/loading/l2-expire-source.md) in all, at steps 38, 16 and 4 |
| `-Dloading.kind=WITHOUT_IDS -Dloading.maxFiles=1` | 1 to 3 | [L3](../bugs/loading/l3-replaced-baskets.md) in seed 3, at step 24 |

More seeds:

```sh
bin/test -pl system-tests -am -Dtest=LoadingModelTest -Dloading.seed=2 -Dloading.seedCount=20 -Dloading.steps=80
```

## Directories

The bugs W54, W55, W67 and W68 need small files and changing groupings, which those steps lack. `DirectoryLoadingModelTest` generates them against sites in its own process, so it can run many more seeds.
Files of 8 to 160 baskets without ids are added and appended to, and their directory is renamed. They are loaded as a directory, a list, one table, a concatenation, or a file beside its directory; dated or
undated; also with `--replace-dates`, or an untrue `--additional`.

- A command counts each basket once, or is refused and changes nothing.
- The repeat of an accepted command is accepted.
- A job that always loads all files is never refused.

Before the fix of W67, 29 of its 40 default cases failed. Afterwards seeds 1 to 400 pass:

```sh
bin/test -pl cli -am -Dtest=DirectoryLoadingModelTest -Dloading.seedCount=400
```
