# L65, L67, W136 to W138, O128: loads that removed, doubled or half inserted

All but the refused token, the added till column and the second time zone were repeated with the launcher of 0.4.0 before the fix. Each ended with status 0, except O128.

| Id | At 0.4.0 | Cause | Now |
|---|---|---|---|
| L65 | `--replace-dates` with one late receipt of the day before: "300 removed" | The file's values chose the dates to replace | The command names them, and a row of another date is refused with its line |
| L67 | `--replace` with one late return line: "1 removed" | Any receipt without a positive sum was sent as a removal | Only a sum of zero is a void. A return is skipped and reported. |
| W136 | 100 receipts became 200 with zero-padded ids | An id was the text of whichever columns a load named, on the date that its options gave | A partition stores its id fields, the site normalizes ids, and it stores its day rule |
| W137 | A sale counted after its void | A void of an unknown receipt left nothing | It leaves a tombstone, and is reported as unmatched |
| W138 | A voided receipt returned with the next `--replace` of its first file | A replacement took every absent receipt for a new one | The tombstone outlasts an upsert of the removed version |
| O128 | One site inserted before another refused a date | Only contents were compared before the first write | Every reachable site checks the token, window and keys first |

**The other half of L67.** An exchange (ham +1, jam -1) has a positive item, so it looks like a corrected receipt, and would have replaced `tea jam` by `ham`. Refusing every such
receipt would stop each nightly `--replace` of a real export. So those receipts are sent as inserts, in their own batches: stored if new, skipped if equal, refused otherwise.

**The same for sites.** An overwrite clears its dates at the input's sites. A site that the input names only in return lines is not one of them.

**Tests.** The [index](../README.md) names them. The design is in [the ingest command](../../decisions/ingest-command.md).

## Found by an independent test of the new design

| Trigger | Effect | Now |
|---|---|---|
| `--date-column` on a Parquet timestamp with a zone | `ingest` took the UTC date and Python the local one: 67 receipts became 134 | The zone in the Arrow schema applies (`InputOptionsTest`) |
| The upgrade step said to adopt in the order of `--basket-column`, but `ingest` had stored the file's order | 67 became 134, and a second `adopt` was ignored | The step is corrected, and a later adoption corrects the fields until a load has used them (`AdoptCommandTest`) |
| An unchanged job with `--date-column` and `--day-start` | The option was ignored with a warning: 67 became 82 | Refused (`receipt-cases.txt`) |
| A void in a load without `--replace`, before its sale | No report | Reported. It leaves no tombstone, because one row with quantity 0 would then block its receipt under default options. |
| A source whose receipts were all present, and then an expiry of the first source | Its receipts left too | A stated limit. Recording the skip would make a repeated command write to the log, unless the site compared it with each earlier request of that source. |
| One export loaded with `--time-column` and a day start, and with `--date-column` | Its night receipts count twice: 15 of 67 | A stated limit, which the refusal that offers both options names. A table of business dates with a time column has the same schema, and must load at such a site. |
| A complete row whose id reads `Total` or `SUM` | Skipped as a sum: 4 receipts became 2 | Refused until an option decides (`receipt-cases.txt`) |
| A reused source name, or a forgotten one | The first advice deleted an earlier night, or doubled the file | The errors name the effect and the stored sources |
| An overwrite whose range includes future dates | Their later baskets without ids are refused, although nothing could repeat | Documented. The overwrite states that those dates are complete. |
