# Loading from Python

**Problem.** In 0.4.0 a frame had to give the result or refusal of `ingest`, so twelve modules repeated its detection of columns, dates and lists, and its search for earlier loads.
Each fix had to be made twice, and several bugs were the difference between the two (W11, W59, W92, W94, W122).

| Option | Outcome |
|---|---|
| Keep the twin, on the new operations | Rejected: the readers have just changed again, and pandas already parses dates and numbers better than a copy of them |
| Call `ingest` on a temporary Parquet file | Rejected: a notebook would need a JDK |
| The caller names the columns, and the site normalizes ids and decides each write | Chosen |

The package went from 3,885 lines to about 2,900. Grouping 2,000,000 rows into 200,000 receipts takes 5.4 to 6.0 s of CPU, and took 8.6 to 9.5 s (two runs each, on a loaded machine).

## Details that were not obvious

- **An unnamed `Date`, `Store` or `Quantity` column is refused, not ignored.** 0.4.0 found them by name. Ignoring them would have made an unchanged program merge stores and count returns in silence.
  For the same reason `time_zone` and `day_start` are refused beside `date_column`, which is never shifted.
- **`insert_baskets` is a load, and `insert_batch` a till's write.** Keeping the day of arrival for lists, and refusing it only for frames, would have made the meaning of a call depend on the type of an argument.
- **`batch_id` stays optional,** so that the documented calls of 0.4.0 and their expiry by id still work.
- **A load of one request skips the check.** Otherwise a repeated batch is uploaded for the comparison and again for the write. Skipping the second upload would need a reply that no site has sent.
- **Returns** follow `ingest`: lines that only sum below zero are skipped with a warning (L67), an exchange is inserted even with `replace`, and mostly negative receipts need `sales_sign` (L66).
- **Connections (O130).** httpx keeps 20 idle connections by default, and closes every idle one while its pool has more, so 32 concurrent sites opened one for each request. The limit is now 128.
  One pool for each site was rejected: 600 sites would hold 600 sockets until their next use.

**A wrong guess.** The site was taken to normalize every time in an id. It missed times of day, so `10:41:00.500000` from Python and the same Parquet cell from `ingest` counted twice.
`test_ids_equal_those_of_ingest` found it, and the site was fixed.

Bytes in an id were sent in hexadecimal. But pandas gives the same bytes for a Parquet UUID, a fixed-length binary and text in a binary column, which `ingest` spells in three ways,
so an independent test counted them twice. They are now refused with the three conversions. That test also found that a sale whose id reads `Total` was dropped; it is refused.

## Earlier reproductions

| Scenario | Now |
|---|---|
| Decimal ids and codes from Parquet count once | The script holds. Also `test_ids_equal_those_of_ingest`. |
| Every exception is a `BordermineError`, and an `InvalidInputError` has changed nothing | Its setup names no date column, which is refused; with `date_column` it holds. `test_refusal_precedes_every_write`, `test_refusal_after_a_write_is_no_input_error` and `test_wrong_argument_is_an_input_error` have its cases. |
| A frame gives the counts of `ingest` | Its frames name no site or date column, and are refused. `test_frame_gives_the_counts_of_ingest` has its cells: each gives equal counts, or is refused by both, or is a printed list, which is refused and gives equal counts after the advice. `test_rows_of_another_site_are_refused` and `test_rows_are_grouped_by_the_named_columns` have the other site and the total. |

The tests of lookups, arrival dates, padded dates and unused columns went with those checks.
