# One key for a receipt

**Problem.** Release 0.4.0 promised tills that `"01"` and `"1"` are two ids, and files need them to be one. Release 0.5.0 kept both promises by letting the items decide on a date without loads.
So a second sale with equal items was dropped, a correction with other padding counted twice, and [an erased receipt returned](../bugs/loading/l526-receipt-keys.md).

No rule keeps every till of 0.5.0 unchanged: a repeat with other padding and a second sale with equal items have the same bytes.

| Rule | A till that pads one id in two ways | A till whose ids differ only in padding |
|---|---|---|
| The spelling, on dates without loads | Counts twice, in silence | Right, until a file is loaded |
| The items decide, and equal ones are refused | Its repeats get 409, and its corrections count twice in silence | Right, with a 409 for equal items |
| The key alone | Right | 409; but with `replace=true` it loses the first receipt in silence |
| **The key, and a correction by another spelling needs a statement** | Right, with `checkIdSpellings=true` for such corrections | 409, until its ids differ in more |

The last rule alone makes the identity independent of the contents and fails loudly for other items. The statement is implied by `idFields` or by a load of the date, as before. Its price is one upgrade step for tills of the last column,
whose sales with equal items are still skipped, as the manual now says of every padding.

**Times.** The further spellings of ISO 8601 apply only to a field that is marked `:time`. The first plan applied them to any value, but `20260302T0001-02` and `20260302T0101-01` may be a till and a number, and are the same instant.
