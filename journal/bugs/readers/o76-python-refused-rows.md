# O76: Python refused rows that `ingest` loads

**Found by** the independent test of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| Ids between STX and ETX were refused | Python 0.3.0 had stored those characters, so trimming them could count a receipt twice | They are trimmed, as by `ingest`. The site's lookup now also finds stored ids with control characters, and the insert is then refused. `item_formatting="keep"` loads them as before. |
| A `best_before_date` with an empty first cell was refused | Only Python checked text dates in every row | Both apply the rule of [W74](w74-other-date-spellings.md) and [O75](o75-refusals-without-upgrade-step.md) |

**Cost.** A frame with such ids takes one lookup for each date.

**Tests.** Both cases are in receipt-cases.txt. `test_id_stored_with_control_characters_counts_once`.
