# The changelog's "reload with `--replace`" was refused for some files

**Found by** the independent test of 0.3.0, once and without the file.

**How it shows.** Six files were loaded with the real 0.2.0, and again with `--replace` after the upgrade. Each had no-break spaces or quantities
of 0, which are read differently since 0.3.0.

| File | `--replace` | The step that corrects it |
|---|---|---|
| Dated receipts with a no-break space in an item | Replaces 18 of 60 | |
| Dated receipts with quantities of 0 | Removes 9 of 60 | |
| Receipts with a no-break space in their ids | Refused | `--replace-dates` replaced all 60 |
| Baskets without ids, loaded with `--date` | Refused | `--replace-dates` replaced all 60 |
| Baskets without ids or a date | Refused | `expire --source`, then `ingest`; not run |
| Undated receipts at a site that also has baskets without ids | Refused | `--additional`, says the message; not run |

**Cause.** The changelog, not the command. `--replace` finds a receipt by its id, so it cannot correct a basket that has no id or had another one.
No refusal inserted anything, and each names the next step.

**Not chosen.** Treating `--replace` as `--replace-dates` for such files: that also removes what other files brought to those dates.

**Fix.** The upgrade step names `--replace` for receipts whose ids are unchanged, `--replace-dates` for other dated files, and `expire --source` for the rest.

`-o out.csv.gz` is in bug-o6-output-and-exit-status.md, and `basketCountBounds` in bug-w29-python-omitted-fields.md.
