# W87: plain ids counted again beside ids with marks

**Found by** the developer of the fixes that followed [O75](../readers/o75-refusals-without-upgrade-step.md).

**How it showed.** A receipt was stored with direction marks around its id. Python then loaded it with a plain id and without `item_formatting`, and it counted twice.
So it did with `ingest` on a date that only other clients had loaded, and with `ingest --batch-id` on any date.

**Cause.** An insert compares ids exactly. Only the lookup finds another spelling, and the clients sent it only if their own input, options or batches suggested one.

**Fix.** Python looks up all dated receipts. `ingest` also lists the other clients' batches of its dates, and looks up each date that has receipts. `--batch-id` looks up its one date.
A match is refused. The message names the formatting option and, because no option adds marks to a plain id, the replacement of the date.

| Not chosen | Why |
|---|---|
| A lookup of every date in `ingest` | A first load of a history would be sent twice |
| A comparison in the insert | It needs a new parameter, because HTTP clients' ids are exact text, and a second index of receipts on the write path |

**Cost.** Python and `--batch-id` send dated receipts twice, and the site reads that date's batches each time, so their time grows with the date's content.
The median of 20 Python inserts of 58 receipts rose from 24 to 33 ms on an almost empty date, and from 16 to 58 ms beside 1,440 such batches, on a loaded machine.
They get 503 while a batch of that date is corrupt, and Python's dated receipts need a site of this release. Other `ingest` commands make one more listing for each site.
`ingest --additional` declares other receipts, and is not checked. Python's `additional` does not: other receipts need their till in `basket_column`.

The lookup and the insert are two requests, so two concurrent loads both passed. The fix of that, [W97](w97-concurrent-id-spellings.md), added the comparison in the insert after all.

**Tests.** `test_plain_id_after_a_kept_one_counts_once`, `IngestCommandTest.plainIdAfterAnotherClientsMarkedIdIsRefused` and `undatedSingleBatchIsComparedWithTheMarkedIdsOfItsArrivalDate`.
