# O126: the checks of directories and indexes refused valid loads

**Found by** the independent test of the fixes of the readers. The fixes of [W127](w127-partition-relative-path.md), [W128](w128-python-index-ignored.md)
and [W130](w130-float32-quantities.md) caused it; 0.3.0 loads this input.

| How it showed | Cause | Fix |
|---|---|---|
| A basket file below `run_date=X/out` was refused, also with the advised `--date-column none` | Any column option made the file a table, unless the given path had a `NAME=VALUE` directory directly above it | `FormatDetector` considers all directories that the check examines |
| `ingest /dev/stdin` failed for an unlinked file, such as a large here-document | It has no real path | Only its absolute path is examined |
| An index of Arrow UUIDs or bytes failed in `insert_baskets` | Only the type `object` was examined for values without text | Every type other than numbers and times is, and Arrow extension types are skipped |
| The advice for a `float32` quantity such as 1.234 was to omit digit grouping | It was written for text | It says to export text with 4 decimals |
| `replace_catalog` reported `unhashable type` for lists in `Category` | The column is now read | The refusal names the column and the remedies |

**Cost.** The last two remain refusals, as do keys of `pd.concat` that divide receipts, which `ignore_columns` loads. The changelog has their upgrade steps.

**Tests.** `UnassignedKeyTest.spellingOfPathDoesNotHideDateOrSite`, `test_ingest_reads_an_unlinked_file`, `test_index_of_bytes_needs_no_parameter`,
`test_ambiguous_float32_quantity_loads_as_text` and `test_refusal_of_lists_names_their_column`.

**Regression of the first version**, from its independent test. Below any `NAME=VALUE` ancestor, `--date-column none` no longer marked a one-column table of lists as a table, so its header could count as a basket.
With `--item-separator`, only the file's own partition is considered again (`UnassignedKeyTest.listTableBelowAPartitionKeepsItsHeader`).
