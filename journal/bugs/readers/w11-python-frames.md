# A frame and a file with the same rows gave different baskets

**Found by** the independent test of 0.3.0, with eight frames. The worst stored the rows of `site-001` at `site="site-000"`.

**Cause.** The rules exist twice, and receipt-cases.txt, which tests both, lacked these cases. Python parsed lists with `ast.literal_eval`, which joins
`['tea' 'jam']` into `teajam`, and did not know the cluster's sites.

**Fix.** `lists.py` and `quantities.py` have the grammars of `PrintedList` and `QuantityParser`. A comparison of the two readers, rule by rule, gave:

| Rule | State |
|---|---|
| A site column that names another site; a byte order mark; a part of a list; `Total` as the date | Added |
| Leading zeros and non-ASCII digits in every basket column, not only the first | Added |
| Float codes in the site column; normalized values of `where`; the only site of a cluster as the default | Added |
| Joined items are not looked for in a column of lists | Corrected |
| Quantities that only `float` accepts, such as `1_0` | Refused |
| Undated receipts that the site has on an earlier day, and ids that 0.2.0 stored unnormalized | `lookup.py` asks the site, as `ingest` does |
| Titles, footers, quotes and truncation | They belong to pandas, which has parsed the file |

A repeated call without dates must divide its receipts as the first did, or it would not be a repeat. So the date of the existing batch with that id
takes the role of today.

**Cost.** A frame without a date column is uploaded twice: once for the lookup. So is a dated one with a non-ASCII id.

**Tests.** receipt-cases.txt in `test_reading.py` and `InputOptionsTest`; `test_rows_of_another_site_are_refused`;
`test_undated_receipt_keeps_its_earlier_date`; `test_receipt_with_unnormalized_stored_id_is_refused`.

## Later leads

| Lead | Result |
|---|---|
| An undated frame whose receipts all had an earlier date created only `ID.DATE`, so `expire_batch(ID)` got 404, unlike in 0.3.0 | The batch `ID` is always created, empty if need be (`test_undated_insert_of_loaded_receipts_creates_its_batch`). It does not expire `ID.DATE`, which is a reply of its own |
| `24:00:00` was refused by Python. `ingest` read it as 00:00 of the written date, so `--day-start 04:00` moved it a day back | Both read it as the last instant of the written date (`hour24EndsTheWrittenDate`, `test_hour_24_ends_the_written_date`) |
| Python strips U+0085 around a cell, and Java's `trim` does not | Unchanged. Both did so in 0.3.0, so aligning either would split stored items and ids, as in W38 |
